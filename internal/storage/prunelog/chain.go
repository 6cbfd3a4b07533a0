package prunelog

import (
	"errors"
	"fmt"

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

// checkChains checks how each of files, which are in the order of their chains, starts one or continues the previous.
func (v *verification) checkChains(files []*fileSummary) {
	// chainStarts has the name of the first file of each pruner's chain.
	chainStarts := map[placement.Position]string{}
	for index, file := range files {
		if index > 0 && files[index-1].header.id.Chain == file.header.id.Chain && files[index-1].header.pruner == file.header.pruner {
			v.checkFileLink(files[index-1], file)
			continue
		}
		v.report.ChainCount++
		position := file.header.pruner.Position
		if other, exists := chainStarts[position]; exists {
			v.reportHeader(file, "node %s has another chain in %s: it has lost or discarded a log, and deletions may be missing", position, other)
		}
		chainStarts[position] = file.name
		if file.header.id.Index > 0 {
			v.notices.add(NoticeEarlierFiles, file.name, 0, int(file.header.id.Index))
		} else if file.previousHash != (entryHash{}) || file.header.deletionCount != 0 {
			v.reportHeader(file, "file 0 of a chain has previous hash %x and %d earlier deletions, expected zero", file.previousHash, file.header.deletionCount)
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
