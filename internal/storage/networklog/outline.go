package networklog

import (
	"cmp"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
)

// Outline is the checkpoints of a verified log. It is small enough to be kept for every log of an audit.
type Outline struct {
	ID proof.NetworkLogID
	// Witnessed has the checkpoints of other logs that the notary has recorded, in order of time.
	Witnessed []WitnessedCheckpoint

	// tolerance is the time that a change of the member table may take to spread.
	tolerance   time.Duration
	checkpoints []proof.NotaryCheckpoint
}

// WitnessedCheckpoint is a checkpoint, with the position of its notary and the time at which another log has it.
type WitnessedCheckpoint struct {
	Checkpoint proof.NotaryCheckpoint
	Notary     placement.Position
	Time       time.Duration
}

// GetLastCheckpoint returns the checkpoint that ends the log.
func (o *Outline) GetLastCheckpoint() proof.NotaryCheckpoint {
	return o.checkpoints[len(o.checkpoints)-1]
}

// ToDate returns what the notary's clock showed at logTime.
func (o *Outline) ToDate(logTime time.Duration) time.Time {
	return time.Unix(0, o.ID.StartedAt).Add(logTime)
}

// GetEndDate returns the date of the last checkpoint.
func (o *Outline) GetEndDate() time.Time { return o.ToDate(o.GetLastCheckpoint().Time) }

// CompareEnds orders logs by their ends.
func CompareEnds(a, b *Outline) int {
	return cmp.Or(a.GetEndDate().Compare(b.GetEndDate()),
		proof.CompareCheckpoints(a.GetLastCheckpoint(), b.GetLastCheckpoint()))
}

// IsSettled reports whether the log continues for the tolerance after logTime. An auditor then has, from every other
// notary, the checkpoints that existed at logTime.
func (o *Outline) IsSettled(logTime time.Duration) bool {
	return logTime <= o.GetLastCheckpoint().Time-o.tolerance
}

// findCheckpoint returns the index of checkpoint in o.checkpoints, and whether the log has it.
func (o *Outline) findCheckpoint(checkpoint proof.NotaryCheckpoint) (int, bool) {
	if checkpoint.Log != o.ID {
		return 0, false
	}
	index, found := slices.BinarySearchFunc(o.checkpoints, checkpoint.EntryCount,
		func(other proof.NotaryCheckpoint, entryCount int64) int {
			return cmp.Compare(other.EntryCount, entryCount)
		})
	return index, found && o.checkpoints[index] == checkpoint
}

// HasCheckpoint reports whether checkpoint is an entry of the log.
func (o *Outline) HasCheckpoint(checkpoint proof.NotaryCheckpoint) bool {
	_, found := o.findCheckpoint(checkpoint)
	return found
}

// IsForkedBy reports whether checkpoint is the notary's signature over another version of a prefix of the log.
func (o *Outline) IsForkedBy(checkpoint proof.NotaryCheckpoint, authority identity.PublicKey) bool {
	return checkpoint.Log == o.ID && !o.HasCheckpoint(checkpoint) &&
		checkpoint.EntryCount <= o.GetLastCheckpoint().EntryCount && checkpoint.Verify(authority)
}
