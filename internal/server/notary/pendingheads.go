package notary

import (
	"slices"
	"sort"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
)

// maxPendingHeadCount bounds the rows that one member can add to a checkpoint.
const maxPendingHeadCount = 8

// pendingHeads has the heads of member that the next checkpoint records, in ascending order of DeletionCount.
type pendingHeads struct {
	member *identity.Member
	heads  []proof.LogHead
}

// insertHead returns heads with head. No head replaces another, because a notary cannot tell a continuation of a log from a fork.
// Above maxPendingHeadCount it drops the lowest count, and of equal ones the last to arrive, so replayed heads displace no later one.
func insertHead(heads []proof.LogHead, head proof.LogHead) []proof.LogHead {
	if slices.Contains(heads, head) {
		return heads
	}
	index := sort.Search(len(heads), func(index int) bool { return heads[index].DeletionCount >= head.DeletionCount })
	heads = slices.Insert(heads, index, head)
	return heads[max(len(heads)-maxPendingHeadCount, 0):]
}
