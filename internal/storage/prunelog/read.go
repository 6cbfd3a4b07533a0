package prunelog

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// Audit is what the deletions of one batch have in common. Visitors must not modify its slices.
type Audit struct {
	Pruner placement.Position `json:"pruner"`
	// Group is the one that was challenged. GroupAtDecision is nil unless a Deletion's key had another by then.
	Group           placement.Group `json:"group"`
	GroupAtDecision placement.Group `json:"group_at_decision,omitempty"`
	// Provers are in ascending order.
	Provers      []placement.Position `json:"provers"`
	Nonce        proof.Nonce          `json:"nonce"`
	ChallengedAt time.Time            `json:"challenged_at"`
	// DecidedAt is the time of the deletion, or, if it is not confirmed, the time at which the intent was logged.
	DecidedAt time.Time `json:"decided_at"`
	// Confirmed is false for an intent without an outcome.
	Confirmed bool `json:"confirmed"`
	// File and Entry locate the intent.
	File  string `json:"file"`
	Entry uint32 `json:"entry"`
}

// Deletion is the deletion of one record by one node. Its Provers are the members that proved Key.
type Deletion struct {
	Key    record.Key   `json:"key"`
	Digest proof.Digest `json:"digest"`
	Audit
}

// BatchSummary describes the deletions of one batch. Its Provers are the members that proved any key.
type BatchSummary struct {
	DeletionCount int `json:"deletion_count"`
	// Range is the lowest and the highest deleted key.
	Range record.Range `json:"range"`
	Audit
}

// findDeleted returns the keys that the outcome lists or, without an outcome, the keys that have a quorum of proofs.
func (b *batch) findDeleted() proof.Bitmap {
	if b.outcome != nil {
		return b.outcome.deleted
	}
	return proof.FindProvedKeys(len(b.intent.Keys), b.intent.Proofs)
}

func (b *batch) describeAudit() Audit {
	audit := Audit{
		Pruner: b.file.header.pruner.Position, Group: b.intent.listPositions(), Nonce: b.intent.Nonce,
		ChallengedAt: b.intent.ChallengedAt, DecidedAt: b.entry.wallTime, File: b.file.name, Entry: b.entry.number,
	}
	if b.outcome != nil {
		audit.DecidedAt, audit.Confirmed = b.outcome.decidedAt, true
	}
	return audit
}

// listProvers returns, in ascending order, the provers of the proofs whose indexes are the set bits of mask.
func (b *batch) listProvers(mask uint8) []placement.Position {
	provers := []placement.Position{}
	for index, item := range b.intent.Proofs {
		if mask>>index&1 != 0 {
			provers = append(provers, item.Prover)
		}
	}
	slices.SortFunc(provers, placement.Position.Compare)
	return provers
}

// computeProofMask returns a set bit for each proof that covers the key at keyIndex.
func (b *batch) computeProofMask(keyIndex int) (mask uint8) {
	for index := range b.intent.Proofs {
		if b.intent.Proofs[index].Held.Get(keyIndex) {
			mask |= 1 << index
		}
	}
	return mask
}

func (b *batch) visitDeletions(visit func(Deletion) error) error {
	deleted := b.findDeleted()
	deletion := Deletion{Audit: b.describeAudit()}
	var proversMask uint8
	for index, key := range b.intent.Keys {
		if !deleted.Get(index) {
			continue
		}
		if mask := b.computeProofMask(index); mask != proversMask || deletion.Provers == nil {
			deletion.Provers, proversMask = b.listProvers(mask), mask
		}
		if b.outcome != nil {
			deletion.GroupAtDecision = b.outcome.findChangedGroup(index)
		}
		deletion.Key, deletion.Digest = key, b.intent.Digests[index]
		if err := visit(deletion); err != nil {
			return err
		}
	}
	return nil
}

func (b *batch) summarize() BatchSummary {
	summary := BatchSummary{Audit: b.describeAudit()}
	deleted := b.findDeleted()
	var mask uint8
	for index, key := range b.intent.Keys {
		if !deleted.Get(index) {
			continue
		}
		if summary.DeletionCount++; summary.DeletionCount == 1 {
			summary.Range.First = key
		}
		summary.Range.Last = key
		mask |= b.computeProofMask(index)
	}
	summary.Provers = b.listProvers(mask)
	return summary
}

// ReadDeletions calls visit for each deletion in paths, which are log files or directories of them, in the order of
// each chain. It verifies no signature. It skips damaged entries and returns them as Problem errors at the end.
// An error from visit ends the call. The node may be running.
func ReadDeletions(paths []string, visit func(Deletion) error) error {
	sources, err := findOSSources(paths)
	if err != nil {
		return err
	}
	return readDeletions(sources, visit)
}

// ReadDeletionsFS is ReadDeletions for the log of the node whose data directory is filesystem.
func ReadDeletionsFS(filesystem vfs.FS, visit func(Deletion) error) error {
	sources, err := findFSSources(filesystem)
	if err != nil {
		return err
	}
	return readDeletions(sources, visit)
}

func readDeletions(sources []source, visit func(Deletion) error) error {
	var problems problemList
	for _, copies := range groupCopies(sources, problems.add) {
		file, others := readCopies(copies, problems.add)
		if file == nil {
			continue
		}
		batches, malformed := file.decodeBatches()
		for _, problem := range malformed {
			problems.add(problem)
		}
		for _, other := range others {
			batches = appendOtherBatches(batches, other)
		}
		for _, current := range batches {
			if err := current.visitDeletions(visit); err != nil {
				return err
			}
		}
	}
	return problems.join()
}

// appendOtherBatches adds the batches of another copy of their file that batches lacks. A node that was restored from a backup has forked its log.
func appendOtherBatches(batches []*batch, other *parsedFile) []*batch {
	isListed := map[identity.Signature]bool{}
	for _, listed := range batches {
		isListed[listed.entry.signature] = true
	}
	added, _ := other.decodeBatches()
	return append(batches, slices.DeleteFunc(added, func(next *batch) bool { return isListed[next.entry.signature] })...)
}

// ListRecent returns the newest limit batches that deleted a record, newest first, from the log directory of a
// node. It reads only as many files as it needs, skips damaged ones, and accepts a missing directory.
func ListRecent(directory string, limit int) ([]BatchSummary, error) {
	summaries := []BatchSummary{}
	sources, err := findOSSources([]string{directory})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, current := range slices.Backward(sources) {
		file, err := current.readFile()
		if err != nil {
			continue
		}
		file.name = filepath.Base(file.name)
		batches, _ := file.decodeBatches()
		for _, recent := range slices.Backward(batches) {
			if summary := recent.summarize(); summary.DeletionCount > 0 && len(summaries) < limit {
				summaries = append(summaries, summary)
			}
			if len(summaries) >= limit {
				return summaries, nil
			}
		}
	}
	return summaries, nil
}
