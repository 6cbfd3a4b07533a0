package prunelog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
)

// fileSummary is what a verification keeps of a file that it has checked.
type fileSummary struct {
	source
	// wholeCopies has source, and the other copies with as many entries.
	wholeCopies []source
	header      header
	// createdAt and previousHash are those of the header entry.
	createdAt    time.Time
	previousHash entryHash
	entryCount   int
	// isSealed reports a seal without a torn tail.
	isSealed bool
	// lastWrittenAt, lastNumber, lastOffset, lastHash and lastCount describe the last entry.
	lastWrittenAt time.Time
	lastNumber    uint32
	lastOffset    int
	lastHash      entryHash
	lastCount     int64
	// citedLogs has each network log of which a proof cites a checkpoint.
	citedLogs []proof.NetworkLogID
	// batches is parallel to the result of parsedFile.decodeBatches.
	batches []batchSummary
}

// batchSummary takes 48 bytes, which is all that a verification keeps for each batch.
type batchSummary struct {
	nonce                 proof.Nonce
	number, offset, count uint32
	hasOutcome            bool
	// isConfirmed reports that a network log confirms the group. See notarization.accusations for the opposite.
	isConfirmed, isContradicted bool
}

func summarizeFile(wholeCopies []source, file *parsedFile, batches []*batch) *fileSummary {
	first, last := &file.entries[0], file.getLastEntry()
	summary := &fileSummary{
		source: wholeCopies[0], wholeCopies: wholeCopies, header: file.header, createdAt: first.wallTime, previousHash: first.previousHash,
		entryCount: len(file.entries), isSealed: file.isSealed() && file.validSize == file.size,
		lastWrittenAt: last.wallTime, lastNumber: last.number, lastOffset: last.offset, lastHash: last.computeHash(), lastCount: file.countDeletions(),
		batches: make([]batchSummary, len(batches)),
	}
	for index, current := range batches {
		summary.batches[index] = batchSummary{
			nonce: current.intent.Nonce, number: current.entry.number, offset: uint32(current.entry.offset),
			count: uint32(current.findDeleted().Count()), hasOutcome: current.outcome != nil,
		}
		for _, item := range current.intent.Proofs {
			for _, checkpoint := range item.Checkpoints {
				if !slices.Contains(summary.citedLogs, checkpoint.Log) {
					summary.citedLogs = append(summary.citedLogs, checkpoint.Log)
				}
			}
		}
	}
	return summary
}

// readAgain returns the entries that s describes, without those that a running node has added since, and their batches.
func (s *fileSummary) readAgain() (*parsedFile, []*batch, error) {
	file, err := s.readFile()
	if err != nil {
		return nil, nil, err
	}
	file.entries = file.entries[:min(len(file.entries), s.entryCount)]
	batches, _ := file.decodeBatches()
	if file.getLastEntry().computeHash() != s.lastHash || len(batches) != len(s.batches) {
		return nil, nil, errors.New("the file was replaced during the verification")
	}
	return file, batches, nil
}

// batchLocation is an element of fileSummary.batches.
type batchLocation struct {
	file  *fileSummary
	batch *batchSummary
}

func (l batchLocation) newProblem(reason string) Problem {
	return Problem{File: l.file.name, Entry: l.batch.number, Offset: int(l.batch.offset), Reason: reason}
}

// checkNonces reports each batch of files with the nonce of an earlier one.
func (v *verification) checkNonces(files []*fileSummary) {
	// Nonces are random, so their first bytes divide the work evenly.
	var shards [256][]batchLocation
	for _, file := range files {
		for index := range file.batches {
			shard := &shards[file.batches[index].nonce[0]]
			*shard = append(*shard, batchLocation{file, &file.batches[index]})
		}
	}
	v.runInParallel(len(shards), func(shardIndex int) {
		shard := shards[shardIndex]
		slices.SortStableFunc(shard, func(a, b batchLocation) int { return bytes.Compare(a.batch.nonce[:], b.batch.nonce[:]) })
		for index := 1; index < len(shard); index++ {
			if earlier := shard[index-1]; shard[index].batch.nonce == earlier.batch.nonce {
				v.problems.add(shard[index].newProblem(fmt.Sprintf("nonce %s was already used in entry %d of %s",
					earlier.batch.nonce, earlier.batch.number, earlier.file.name)))
			}
		}
	})
}

// countDeletions adds the totals of files to the report.
func (v *verification) countDeletions(files []*fileSummary) {
	report := &v.report
	for _, file := range files {
		report.FileCount++
		report.EntryCount += int64(file.entryCount)
		report.BatchCount += int64(len(file.batches))
		for _, batch := range file.batches {
			switch count := int64(batch.count); {
			case !batch.hasOutcome:
				report.UnconfirmedCount += count
			case batch.isConfirmed && !batch.isContradicted:
				report.VerifiedGroupCount += count
			case batch.isContradicted && !batch.isConfirmed:
				report.ContradictedGroupCount += count
			case count > 0:
				report.UnverifiedGroupCount += count
				if report.NetworkLogCount > 0 && len(report.UnverifiedBatches) < maxUnverifiedBatchCount {
					report.UnverifiedBatches = append(report.UnverifiedBatches, UnverifiedBatch{file.name, batch.number, batch.nonce, count})
				}
			}
		}
	}
	report.DeletionCount = report.VerifiedGroupCount + report.UnverifiedGroupCount + report.ContradictedGroupCount
}
