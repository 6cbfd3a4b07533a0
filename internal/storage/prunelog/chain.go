package prunelog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// checkEntries checks the numbers, hashes and signatures of the entries of file.
func (v *verification) checkEntries(file *parsedFile) {
	var previousHash entryHash
	for index := range file.entries {
		item := &file.entries[index]
		if index > 0 {
			if expected := file.entries[index-1].number + 1; item.number != expected {
				v.problems.add(file.newProblem(item, "expected entry %d here: an entry was removed, repeated or moved", expected))
			} else if item.previousHash != previousHash {
				v.problems.add(file.newProblem(item, "previous hash does not match entry %d: an entry was removed or replaced", expected-1))
			}
		}
		hash := item.computeHash()
		v.startCheck(&v.signatureWorkers, file, item, func() error {
			if !file.header.pruner.PublicKey.Verify(buildEntryMessage(hash), item.signature) {
				return errors.New("the pruner's signature does not match the entry")
			}
			return nil
		})
		previousHash = hash
	}
	if file.validSize < file.size {
		v.notices.add(NoticeTornTail, file.name, file.getLastEntry().number+1, file.size-file.validSize)
	}
}

// splitChains divides files, which are in the order of their chains, into those.
func splitChains(files []*fileSummary) (chains [][]*fileSummary) {
	for index, file := range files {
		if index == 0 || files[index-1].header.id.Chain != file.header.id.Chain || files[index-1].header.pruner != file.header.pruner {
			chains = append(chains, nil)
		}
		chains[len(chains)-1] = append(chains[len(chains)-1], file)
	}
	return chains
}

// checkChains checks how each file of chains starts one or continues the previous, and that no pruner has discarded a chain.
func (v *verification) checkChains(chains [][]*fileSummary) {
	v.report.ChainCount = len(chains)
	chainsByPruner := map[placement.Position][][]*fileSummary{}
	for _, chain := range chains {
		position := chain[0].header.pruner.Position
		chainsByPruner[position] = append(chainsByPruner[position], chain)
	}
	for _, prunerChains := range chainsByPruner {
		if len(prunerChains) > 1 {
			v.checkHandOvers(prunerChains)
		}
	}
	for _, chain := range chains {
		file := chain[0]
		if file.header.id.Index > 0 {
			v.notices.add(NoticeEarlierFiles, file.name, 0, int(file.header.id.Index))
		} else if file.previousHash != (entryHash{}) || file.header.deletionCount != 0 {
			v.reportHeader(file, "file 0 of a chain has previous hash %x and %d earlier deletions, expected zero", file.previousHash, file.header.deletionCount)
		}
		for index, next := range chain[1:] {
			v.checkFileLink(chain[index], next)
		}
	}
}

// chainSpan has the times of the first and the last entry of a chain.
type chainSpan struct {
	firstFile    *fileSummary
	start, end   time.Time
	isHandedOver bool
}

// isSupersededBy reports whether other, which does not start before s, shows that the pruner has discarded s.
// A later start alone does not: after the leave that ends other, the pruner may continue s from a backup.
func (s chainSpan) isSupersededBy(other chainSpan) bool {
	return !s.isHandedOver && (!other.isHandedOver || other.start.After(s.start) && other.end.After(s.end))
}

// checkHandOvers reports each of the chains of one pruner that another supersedes.
func (v *verification) checkHandOvers(chains [][]*fileSummary) {
	var spans []chainSpan
	for _, chain := range chains {
		lastFile := chain[len(chain)-1]
		spans = append(spans, chainSpan{chain[0], chain[0].createdAt, lastFile.lastWrittenAt, slices.ContainsFunc(lastFile.wholeCopies, source.isHandedOver)})
	}
	slices.SortStableFunc(spans, func(a, b chainSpan) int { return a.start.Compare(b.start) })
	for index, span := range spans {
		laterSpans := spans[index+1:]
		if laterIndex := slices.IndexFunc(laterSpans, span.isSupersededBy); laterIndex >= 0 {
			v.reportHeader(laterSpans[laterIndex].firstFile, "node %s has another chain in %s: it has lost or discarded a log, and deletions may be missing",
				span.firstFile.header.pruner.Position, span.firstFile.name)
		}
	}
}

func (v *verification) checkFileLink(previous, file *fileSummary) {
	switch index := file.header.id.Index; {
	case index != previous.header.id.Index+1:
		v.reportHeader(file, "files %d to %d of the chain are missing after %s", previous.header.id.Index+1, index-1, previous.name)
	case !previous.isSealed:
		v.problems.add(Problem{File: previous.name, Entry: previous.lastNumber, Offset: previous.lastOffset,
			Reason: "the file has a successor but does not end with a seal: it was truncated or extended"})
	case file.previousHash != previous.lastHash:
		v.reportHeader(file, "previous hash does not match the seal of %s: that file was altered", previous.name)
	case file.header.deletionCount != previous.lastCount:
		v.reportHeader(file, "header counts %d earlier deletions, expected %d from %s", file.header.deletionCount, previous.lastCount, previous.name)
	}
}

func (v *verification) reportHeader(file *fileSummary, format string, arguments ...any) {
	v.problems.add(Problem{File: file.name, Offset: preambleSize, Reason: fmt.Sprintf(format, arguments...)})
}
