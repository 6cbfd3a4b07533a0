package prunelog

import (
	"bytes"
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// maxHeaderEnd bounds the size of a file's preamble and header entry.
const maxHeaderEnd = preambleSize + entryOverhead + maxHeaderBodySize

// parsedFile is a file split into entries. No signature or hash has been checked.
type parsedFile struct {
	name   string
	header header
	// entries has the entries with a valid checksum. The first is the header.
	entries []entry
	// damage has one element for each run of invalid bytes that is not a torn tail.
	damage []Problem
	// committedSize is the end of the last commit marker. The torn tail is the bytes from validSize to size.
	committedSize, validSize, size int
}

func (f *parsedFile) getLastEntry() *entry { return &f.entries[len(f.entries)-1] }

func (f *parsedFile) isSealed() bool { return f.getLastEntry().kind == kindSeal }

func (f *parsedFile) newProblem(item *entry, format string, arguments ...any) Problem {
	return Problem{File: f.name, Entry: item.number, Offset: item.offset, Reason: fmt.Sprintf(format, arguments...)}
}

// countDeletions returns the confirmed deletions of the chain up to the end of f.
func (f *parsedFile) countDeletions() int64 {
	count := f.header.deletionCount
	for index := range f.entries {
		if item := &f.entries[index]; item.kind == kindOutcome {
			if decoded, err := decodeOutcome(item.body, f.header.version); err == nil {
				count += int64(decoded.deleted.Count())
			}
		}
	}
	return count
}

// parseHeader parses the preamble and the header of a file.
func parseHeader(content []byte) (entry, header, error) {
	version, err := decodePreamble(content)
	if err != nil {
		return entry{}, header{}, err
	}
	first, err := decodeEntry(content, preambleSize)
	if err != nil {
		return entry{}, header{}, err
	}
	if first.kind != kindHeader || first.number != 0 {
		return entry{}, header{}, fmt.Errorf("first entry has type %q and number %d, expected a header with number 0", first.kind, first.number)
	}
	decoded, err := decodeHeader(first.body, version)
	return first, decoded, err
}

// parseFile fails only if the preamble or the header is invalid. After other damage it resumes at the next commit marker.
func parseFile(name string, content []byte) (*parsedFile, error) {
	first, decoded, err := parseHeader(content)
	if err != nil {
		return nil, err
	}
	file := &parsedFile{name: name, header: decoded, entries: []entry{first}, size: len(content)}
	marker := []byte(commitMarker)
	offset := preambleSize + first.getSize()
	for offset < len(content) {
		remainder := content[offset:]
		if bytes.HasPrefix(remainder, marker) {
			offset += len(marker)
			file.committedSize = offset
			continue
		}
		item, err := decodeEntry(content, offset)
		if err == nil {
			file.entries = append(file.entries, item)
			offset += item.getSize()
			continue
		}
		damagedSize := bytes.Index(remainder, marker)
		// A torn write of 16 bytes always contains a zero: the first byte of an entry, or a lost sector.
		if len(remainder) == len(marker) && !bytes.Contains(remainder, []byte{0}) {
			damagedSize, err = len(marker), fmt.Errorf("commit marker is %q, expected %q", remainder, marker)
		}
		if damagedSize < 0 {
			break
		}
		file.damage = append(file.damage, Problem{File: name, Entry: file.getLastEntry().number + 1, Offset: offset, Reason: err.Error()})
		if offset += damagedSize; len(file.damage) == maxProblemCount {
			offset = len(content) // Bounds the checksum work that a crafted file can cause.
		}
	}
	file.validSize = offset
	return file, nil
}

// batch is an intent with its outcome, if it has one.
type batch struct {
	file         *parsedFile
	entry        *entry
	intent       *Intent
	outcome      *outcome
	outcomeEntry *entry
	// assigned has the parties whose ring assignments the intent states.
	assigned []identity.Certificate
}

// decodeBatches returns the well-formed intents of f in order, and the entries that break a structural rule.
func (f *parsedFile) decodeBatches() (batches []*batch, problems []Problem) {
	// A nil batch is an invalid intent, which has been reported.
	unconfirmed := map[uint32]*batch{}
	for index := 1; index < len(f.entries) && len(problems) < maxProblemCount; index++ {
		item := &f.entries[index]
		var err error
		switch item.kind {
		case kindIntent:
			decoded := &batch{file: f, entry: item}
			unconfirmed[item.number] = nil
			if decoded.intent, decoded.assigned, err = decodeIntent(item.body, &f.header); err == nil {
				batches, unconfirmed[item.number] = append(batches, decoded), decoded
			}
		case kindOutcome:
			err = f.attachOutcome(unconfirmed, item)
		case kindSeal:
			if len(item.body) != 0 || index != len(f.entries)-1 {
				err = fmt.Errorf("seal has a body of %d bytes and %d entries after it, expected none", len(item.body), len(f.entries)-1-index)
			}
		default:
			err = fmt.Errorf("entry has type %q, expected an intent, an outcome or a seal", item.kind)
		}
		if err != nil {
			problems = append(problems, f.newProblem(item, "%v", err))
		}
	}
	return batches, problems
}

func (f *parsedFile) attachOutcome(unconfirmed map[uint32]*batch, item *entry) error {
	decoded, err := decodeOutcome(item.body, f.header.version)
	if err != nil {
		return err
	}
	target, ok := unconfirmed[decoded.intentNumber]
	if !ok {
		return fmt.Errorf("outcome refers to entry %d, which is not an earlier intent without an outcome", decoded.intentNumber)
	}
	delete(unconfirmed, decoded.intentNumber)
	if target == nil {
		return nil
	}
	target.outcome, target.outcomeEntry = &decoded, item
	if err := decoded.checkAgainst(target.intent, f.header.pruner.Position); err != nil {
		return fmt.Errorf("outcome of entry %d: %w", decoded.intentNumber, err)
	}
	return nil
}
