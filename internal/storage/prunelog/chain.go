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

// checkChains checks how each file of chains starts one or continues the previous, and that a pruner has handed over each chain but its latest.
func (v *verification) checkChains(chains [][]*fileSummary) {
	v.report.ChainCount = len(chains)
	// latestStarts has the first file of each pruner's chain that starts last.
	latestStarts := map[placement.Position]*fileSummary{}
	for _, chain := range chains {
		position := chain[0].header.pruner.Position
		if latest := latestStarts[position]; latest == nil || chain[0].createdAt.After(latest.createdAt) {
			latestStarts[position] = chain[0]
		} else if chain[0].createdAt.Equal(latest.createdAt) && !chain[len(chain)-1].isHandedOver() {
			latestStarts[position] = chain[0]
		}
	}
	for _, chain := range chains {
		file, position := chain[0], chain[0].header.pruner.Position
		if latest := latestStarts[position]; latest != file && !chain[len(chain)-1].isHandedOver() {
			v.reportHeader(latest, "node %s has another chain in %s: it has lost or discarded a log, and deletions may be missing", position, file.name)
		}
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
