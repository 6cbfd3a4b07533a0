package prune

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
)

func newBitmapOf(indexes ...int) proof.Bitmap {
	bitmap := proof.NewBitmap(2)
	for _, index := range indexes {
		bitmap.Set(index)
	}
	return bitmap
}

func TestSelectDeletions(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		change   func(*commitState)
		expected []int
	}{
		{"six proofs", func(*commitState) {}, []int{0, 1}},
		{"five proofs", func(c *commitState) { c.proofs = c.proofs[1:] }, nil},
		{"one prover lacks a key", func(c *commitState) { c.proofs[0].Held = newBitmapOf(1) }, []int{1}},
		{"the seventh prover has that key", func(c *commitState) {
			c.proofs = append(c.proofs, proof.Proof{Held: newBitmapOf(0)})
			c.proofs[0].Held = newBitmapOf(1)
		}, []int{0, 1}},
		{"canceled key", func(c *commitState) { c.canceled.Set(1) }, []int{0}},
		{"changed group", func(c *commitState) { c.isSameGroup = false }, nil},
		{"retained key", func(c *commitState) { c.isRetained = true }, nil},
		{"failed disk", func(c *commitState) { c.isDiskFailed = true }, nil},
		{"just before expiry", func(c *commitState) { c.age = time.Minute - 1 }, []int{0, 1}},
		{"at expiry", func(c *commitState) { c.age = time.Minute }, nil},
	} {
		state := commitState{
			keyCount: 2, proofs: slices.Repeat([]proof.Proof{{Held: newBitmapOf(0, 1)}}, 6), canceled: newBitmapOf(), isSameGroup: true, proofLifetime: time.Minute,
		}
		testCase.change(&state)
		if actual := selectItems([]int{0, 1}, state.selectDeletions().Get); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: selectDeletions = %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}
