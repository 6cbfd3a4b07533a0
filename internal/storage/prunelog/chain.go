package prunelog

import "errors"

// fileEnd is what the next file of a chain has to continue from.
type fileEnd struct {
	name          string
	header        header
	isSealed      bool
	hash          entryHash
	deletionCount int64
	// unsealed is the problem to report if the file is not sealed and has a successor.
	unsealed Problem
}

// checkChain checks the numbers, hashes and signatures of the entries of file, and its link to the previous file.
// It returns the hashes.
func (v *verification) checkChain(file *parsedFile) (hashes []entryHash) {
	v.checkFileLink(file)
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
		previousHash, hashes = hash, append(hashes, hash)
	}
	last := file.getLastEntry()
	v.previous = &fileEnd{
		name: file.name, header: file.header, isSealed: file.isSealed() && file.validSize == file.size,
		hash: previousHash, deletionCount: file.countDeletions(),
		unsealed: file.newProblem(last, "the file has a successor but does not end with a seal: it was truncated or extended"),
	}
	if file.validSize < file.size {
		v.addNotice(NoticeTornTail, file.name, last.number+1, file.size-file.validSize)
	}
	return hashes
}

func (v *verification) checkFileLink(file *parsedFile) {
	first, previous, id := &file.entries[0], v.previous, file.header.id
	report := func(format string, arguments ...any) { v.problems.add(file.newProblem(first, format, arguments...)) }
	switch {
	case previous == nil || previous.header.id.Chain != id.Chain || previous.header.pruner != file.header.pruner:
		v.checkGroups()
		v.report.ChainCount++
		position := file.header.pruner.Position
		if other, exists := v.chainStarts[position]; exists {
			report("node %s has another chain in %s: it has lost or discarded a log, and deletions may be missing", position, other)
		}
		v.chainStarts[position] = file.name
		if id.Index > 0 {
			v.addNotice(NoticeEarlierFiles, file.name, 0, int(id.Index))
		} else if first.previousHash != (entryHash{}) || file.header.deletionCount != 0 {
			report("file 0 of a chain has previous hash %x and %d earlier deletions, expected zero", first.previousHash, file.header.deletionCount)
		}
	case id.Index != previous.header.id.Index+1:
		report("files %d to %d of the chain are missing after %s", previous.header.id.Index+1, id.Index-1, previous.name)
	case !previous.isSealed:
		v.problems.add(previous.unsealed)
	case first.previousHash != previous.hash:
		report("previous hash does not match the seal of %s: that file was altered", previous.name)
	case file.header.deletionCount != previous.deletionCount:
		report("header counts %d earlier deletions, expected %d from %s", file.header.deletionCount, previous.deletionCount, previous.name)
	}
}
