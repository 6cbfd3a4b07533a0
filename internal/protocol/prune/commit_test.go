package prune

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

func newBitmapOf(indexes ...int) proof.Bitmap {
	bitmap := proof.NewBitmap(2)
	for _, index := range indexes {
		bitmap.Set(index)
	}
	return bitmap
}

// newCommitState returns an audit of keys, for which all of the group but the member at 0x70 have given proofs.
func newCommitState(keys ...record.Key) commitState {
	state := commitState{keys: keys, canceled: proof.NewBitmap(len(keys)), proofLifetime: time.Minute}
	held := proof.NewBitmap(len(keys))
	for index := range keys {
		held.Set(index)
	}
	state.challengedGroup = placement.Group{{0x10}, {0x20}, {0x30}, {0x40}, {0x50}, {0x60}, {0x70}}
	for _, prover := range state.challengedGroup[:6] {
		state.proofs = append(state.proofs, proof.Proof{Prover: prover, Held: held})
	}
	state.addHolders()
	return state
}

// addHolders sets the ring to the challenged group, a distant member and holders.
func (c *commitState) addHolders(holders ...placement.Holder) {
	for _, position := range append(placement.Group{{0x90}}, c.challengedGroup...) {
		holders = append(holders, placement.Holder{Position: position})
	}
	c.ring = placement.NewRing(holders)
}

func TestSelectDeletions(t *testing.T) {
	secondKey := record.RangeSet{record.Span(record.Key{0x22})}
	for _, testCase := range []struct {
		name                string
		change              func(*commitState)
		expected            []int
		expectedChangeCount int
	}{
		{"six proofs", func(*commitState) {}, []int{0, 1}, 0},
		{"five proofs", func(c *commitState) { c.proofs = c.proofs[1:] }, nil, 0},
		{"one prover lacks a key", func(c *commitState) { c.proofs[0].Held = newBitmapOf(1) }, []int{1}, 0},
		{"the seventh prover has that key", func(c *commitState) {
			c.proofs = append(c.proofs, proof.Proof{Prover: placement.Position{0x70}, Held: newBitmapOf(0)})
			c.proofs[0].Held = newBitmapOf(1)
		}, []int{0, 1}, 0},
		{"canceled key", func(c *commitState) { c.canceled.Set(1) }, []int{0}, 0},
		{"a prover has departed", func(c *commitState) { c.ring = c.ring.WithoutHolder(placement.Position{0x10}) }, nil, 0},
		{"the seventh member has departed", func(c *commitState) { c.ring = c.ring.WithoutHolder(placement.Position{0x70}) }, []int{0, 1}, 1},
		{"only the provers remain", func(c *commitState) { c.ring = placement.NewRingOf(c.challengedGroup[:6]) }, nil, 0},
		{"the seventh member is displaced", func(c *commitState) { c.addHolders(placement.Holder{Position: placement.Position{0x21}}) }, []int{0, 1}, 1},
		{"a prover of one key is displaced", func(c *commitState) {
			c.addHolders(placement.Holder{Position: placement.Position{0x21}}, placement.Holder{Position: placement.Position{0x22}, Reach: secondKey})
		}, []int{0}, 1},
		{"retained key", func(c *commitState) { c.retained = secondKey }, []int{0}, 0},
		{"failed disk", func(c *commitState) { c.isDiskFailed = true }, nil, 0},
		{"just before expiry", func(c *commitState) { c.age = time.Minute - 1 }, []int{0, 1}, 0},
		{"at expiry", func(c *commitState) { c.age = time.Minute }, nil, 0},
	} {
		state := newCommitState(record.Key{0x21}, record.Key{0x22})
		testCase.change(&state)
		deleted, changes := state.selectDeletions()
		if actual := selectItems([]int{0, 1}, deleted.Get); !slices.Equal(actual, testCase.expected) || len(changes) != testCase.expectedChangeCount {
			t.Errorf("%s: selectDeletions = %v, %v, expected %v and %d changes", testCase.name, actual, changes, testCase.expected, testCase.expectedChangeCount)
		}
	}
}

func TestEveryDeletionHasItsPresentGroupLogged(t *testing.T) {
	var keys []record.Key
	var newcomers []placement.Holder
	for index := range byte(prunelog.MaxGroupChangeCount + 2) {
		key := record.Key{0x21, index}
		keys = append(keys, key)
		newcomers = append(newcomers, placement.Holder{Position: placement.Position(key), Reach: record.RangeSet{record.Span(key)}})
	}
	state := newCommitState(keys...)
	state.addHolders(newcomers...)
	deleted, changes := state.selectDeletions()
	if deleted.Count() != prunelog.MaxGroupChangeCount || len(changes) != prunelog.MaxGroupChangeCount {
		t.Fatalf("%d deletions have %d changed groups, expected %d of both", deleted.Count(), len(changes), prunelog.MaxGroupChangeCount)
	}
	for index, change := range changes {
		if change.Start != index || change.End != index+1 || !deleted.Get(index) || !slices.Equal(change.Group, state.ring.FindGroup(keys[index])) {
			t.Errorf("change %d is %v, expected the present group of that key", index, change)
		}
	}
}
