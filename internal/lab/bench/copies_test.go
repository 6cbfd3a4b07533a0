package bench

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

// returnFixture has one record on 9 nodes. Its nearest holder has returned at returnedAt, after successor had copied the record.
type returnFixture struct {
	*copyTracker
	states              map[*node]devnet.ProcessState
	returner, successor *trackedHolder
	returnedAt          time.Time
}

func newReturnFixture(fullCount int) returnFixture {
	f := returnFixture{copyTracker: newCopyTracker(10 * time.Second), states: map[*node]devnet.ProcessState{}, returnedAt: time.Unix(100, 0)}
	for _, position := range placement.SpreadPositions(9) {
		f.states[&node{position: position}] = devnet.ProcessRunning
	}
	key := record.Key{1}
	f.setEntries([]record.Entry{{Key: key, Size: 2e6}})
	f.setStates(f.states, time.Unix(0, 0))
	group := f.ring.FindGroup(key)
	for index, position := range group {
		f.setKeys(f.holders[position], []record.Key{key})
		f.holders[position].isFull = index > 0 && index <= fullCount
	}
	f.returner = f.holders[group[0]]
	f.states[f.returner.node] = devnet.ProcessStopped
	f.setStates(f.states, time.Unix(0, 0))
	f.sampleCopies(nil)
	f.confirmAllKeys()
	f.setStates(f.states, time.Unix(10, 0))
	f.successor = f.holders[slices.DeleteFunc(slices.Clone(f.ring.FindGroup(key)), group.Contains)[0]]
	f.setKeys(f.successor, []record.Key{key})
	f.states[f.returner.node] = devnet.ProcessRunning
	f.startReturn(f.returner.node, f.states, f.returnedAt)
	return f
}

func (f returnFixture) requireFigures(t *testing.T, expected map[string]float64) {
	t.Helper()
	var report Report
	f.reportCopies(&report, 4e6, 30*time.Second)
	for name, value := range expected {
		if actual := report.GetFigure(name); actual != value {
			t.Errorf("%s is %v, expected %v", name, actual, value)
		}
	}
}

func TestReturnIsTimedUntilTheDisplacedCopyIsFreed(t *testing.T) {
	f := newReturnFixture(1)
	f.successor.noteReclaimed(f.entries, f.returnedAt.Add(5*time.Second))
	f.setKeys(f.successor, nil)
	f.successor.noteReclaimed(f.entries, f.returnedAt.Add(31*time.Second))
	f.requireFigures(t, map[string]float64{
		"return_1_seconds": 31, "return_1_absence_seconds": 100, "return_1_freed_mb": 2, "large_return_p50_seconds": 31, "return_byte_late_percent": 100, "fewest_live_copy_count": 6,
	})
}

func TestCopyThatIsNeededAgainLeavesTheClock(t *testing.T) {
	f := newReturnFixture(0)
	f.states[f.returner.node] = devnet.ProcessStopped
	for seconds, expectedCount := range []int{1, 0} {
		if f.setStates(f.states, f.returnedAt.Add(time.Duration(10*seconds)*time.Second)); len(f.successor.surplus) != expectedCount {
			t.Errorf("%d copies are timed %d s after a second departure, expected %d", len(f.successor.surplus), 10*seconds, expectedCount)
		}
	}
}

func TestSurplusBehindTwoFullMembersIsNotTimed(t *testing.T) {
	newReturnFixture(2).requireFigures(t, map[string]float64{"return_untimed_mb": 2, "return_freed_mb": 0})
}

// sampleCopies starts a sample in which each of receipts has given a receipt for the second record.
func (f returnFixture) sampleCopies(receipts []*trackedHolder) {
	f.startSample(func(holder *trackedHolder, _ int) []uint32 {
		if slices.Contains(receipts, holder) {
			return []uint32{1}
		}
		return nil
	})
}

func (f returnFixture) confirmAllKeys() {
	for _, holder := range f.holders {
		f.confirmKeys(holder, f.beginList())
	}
}

func (f returnFixture) listFirstHolders() []*trackedHolder {
	return slices.DeleteFunc(slices.Collect(maps.Values(f.holders)), func(holder *trackedHolder) bool { return !holder.isHeld(0) })
}

func TestNewRecordCountsFromItsAcknowledgement(t *testing.T) {
	for _, storedCount := range []int{5, 4, 0} {
		f := newReturnFixture(0)
		receipts := f.listFirstHolders()[:5]
		f.setEntries(append(f.entries, record.Entry{Key: record.Key{2}}))
		staleRequest := f.beginList()
		f.sampleCopies(receipts)
		for _, holder := range f.holders {
			f.confirmKeys(holder, staleRequest)
		}
		for _, holder := range receipts[:storedCount] {
			f.setKeys(holder, []record.Key{{1}, {2}})
		}
		f.confirmAllKeys()
		f.requireFigures(t, map[string]float64{"fewest_live_copy_count": float64(storedCount)})
	}
}

func TestStaleListCountsNoCopy(t *testing.T) {
	f := newReturnFixture(0)
	holders := f.listFirstHolders()
	f.sampleCopies(nil)
	for _, holder := range holders[:4] {
		f.setKeys(holder, nil)
	}
	for _, holder := range f.holders {
		if !slices.Contains(holders, holder) {
			f.setKeys(holder, []record.Key{{1}}) // This copy may be newer than the sample.
		}
	}
	f.states[holders[4].node] = devnet.ProcessStopped
	f.setStates(f.states, f.returnedAt)
	f.confirmAllKeys()
	f.requireFigures(t, map[string]float64{"fewest_live_copy_count": 3})
}
