package lease

import (
	"errors"
	"testing"

	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// isGrantedAfterALapse runs a round for each element of counters, in which the first members of a panel of 8 reply with its values.
// The last round follows the lapse of every lease.
func isGrantedAfterALapse(counters ...[]uint64) bool {
	var holder Holder
	var round *Round
	basis := Basis{Incarnation: 1, Panel: newPanel(0, 1)[:8]}
	for _, replied := range counters {
		if round != nil {
			holder.AcceptGrants(round)
		}
		round = holder.BeginRound(1, basis, func(MemberID) bool { return true })
		for index, counter := range replied {
			round.AddReply(Reply{From: basis.Panel[index], IsGranted: true, SavedCounter: counter})
		}
	}
	return round.IsGranted(false)
}

func expectAssumedEviction(t *testing.T, isControlGranted, isGranted bool) {
	if !isControlGranted {
		t.Fatal("the control gets no lease")
	}
	var symptom error
	if !isGranted {
		symptom = errors.New("the node must assume an eviction")
	}
	knownbug.Expect(t, "cut-off-members-miss-their-evictions", symptom)
}

func TestKnownBugTwoReplacedDisksInALapseImplyAnEviction(t *testing.T) {
	before := []uint64{5, 5, 5, 5, 5, 5, 5, 5}
	expectAssumedEviction(t, isGrantedAfterALapse(before, before[:7]), isGrantedAfterALapse(before, []uint64{5, 5, 5, 5, 5, 1, 1}))
}

// aa26e3ce sends no counter, and drops the saved one.
func TestKnownBugRollbackAndUpgradeLookLikeARestore(t *testing.T) {
	before, unknown, restarted := []uint64{5, 5, 5, 5, 5, 5, 5, 5}, make([]uint64, 8), []uint64{5, 5, 1, 1, 1, 1, 1, 1}
	expectAssumedEviction(t, isGrantedAfterALapse(unknown, restarted), isGrantedAfterALapse(before, unknown, restarted))
}
