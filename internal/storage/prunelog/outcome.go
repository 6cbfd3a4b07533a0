package prunelog

import (
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

const (
	// MaxGroupChangeCount is the most changed groups in one outcome.
	MaxGroupChangeCount = 8

	outcomePrefixSize = 4 + 8
	groupChangeSize   = 4 + 4 + quorum.GroupSize*len(placement.Position{})
)

// GroupChange is the group, at the decision, of the keys of an intent with an index from Start up to but excluding End.
type GroupChange struct {
	Start, End int
	Group      placement.Group
}

// outcome says which keys of an intent were deleted.
type outcome struct {
	intentNumber uint32
	decidedAt    time.Time
	// changes are ascending. The other deleted keys still had the challenged group.
	changes []GroupChange
	deleted proof.Bitmap
}

func computeMaxOutcomeBodySize(keyCount int) int {
	return outcomePrefixSize + 1 + MaxGroupChangeCount*groupChangeSize + proof.ComputeBitmapSize(keyCount)
}

func (o *outcome) encode() []byte {
	body := append(appendTime(byteOrder.AppendUint32(nil, o.intentNumber), o.decidedAt), byte(len(o.changes)))
	for _, change := range o.changes {
		body = byteOrder.AppendUint32(byteOrder.AppendUint32(body, uint32(change.Start)), uint32(change.End))
		for _, position := range change.Group {
			body = append(body, position[:]...)
		}
	}
	return append(body, o.deleted...)
}

func decodeOutcome(body []byte, version uint32) (outcome, error) {
	fields := decoder{data: body}
	decoded := outcome{intentNumber: fields.readUint32(), decidedAt: fields.readTime()}
	if version >= notaryVersion {
		for range fields.readByte() {
			change := GroupChange{Start: int(fields.readUint32()), End: int(fields.readUint32())}
			change.Group = make(placement.Group, quorum.GroupSize)
			for index := range change.Group {
				fields.readInto(change.Group[index][:])
			}
			decoded.changes = append(decoded.changes, change)
		}
	}
	if len(fields.data) == 0 {
		return outcome{}, fmt.Errorf("outcome body of %d bytes ends before its bitmap", len(body))
	}
	decoded.deleted = fields.data
	return decoded, nil
}

// findChangedGroup returns the group at the decision of the key at keyIndex, or nil if that was the challenged one.
func (o *outcome) findChangedGroup(keyIndex int) placement.Group {
	for _, change := range o.changes {
		if change.Start <= keyIndex && keyIndex < change.End {
			return change.Group
		}
	}
	return nil
}

// checkAgainst checks that each deleted key of intent has a quorum of provers in its group at the decision.
func (o *outcome) checkAgainst(intent *Intent, pruner placement.Position) error {
	if !o.deleted.IsValidFor(len(intent.Keys)) {
		return fmt.Errorf("bitmap of deleted keys has %d bytes and is not valid for %d keys", len(o.deleted), len(intent.Keys))
	}
	if err := o.checkChanges(len(intent.Keys), pruner); err != nil {
		return err
	}
	for index, key := range intent.Keys {
		proofs := intent.Proofs
		if group := o.findChangedGroup(index); group != nil {
			proofs = proof.SelectByGroup(proofs, group)
		}
		if count := proof.CountProofs(index, proofs); o.deleted.Get(index) && count < quorum.Proof {
			return fmt.Errorf("deleted key %s has %d provers, expected at least %d in its group at the decision", key, count, quorum.Proof)
		}
	}
	return nil
}

func (o *outcome) checkChanges(keyCount int, pruner placement.Position) error {
	if len(o.changes) > MaxGroupChangeCount {
		return fmt.Errorf("outcome has %d changed groups, expected at most %d", len(o.changes), MaxGroupChangeCount)
	}
	minStart := 0
	for _, change := range o.changes {
		if change.Start < minStart || change.End <= change.Start || change.End > keyCount {
			return fmt.Errorf("changed group has the key indexes [%d, %d), expected a non-empty part of [%d, %d)",
				change.Start, change.End, minStart, keyCount)
		}
		isValid := len(change.Group) == quorum.GroupSize && !change.Group.Contains(pruner)
		for index := 1; index < len(change.Group); index++ {
			isValid = isValid && change.Group[index-1].Compare(change.Group[index]) < 0
		}
		if !isValid {
			return fmt.Errorf("changed group %.12s is not %d ascending positions without the pruner", change.Group, quorum.GroupSize)
		}
		minStart = change.End
	}
	return nil
}
