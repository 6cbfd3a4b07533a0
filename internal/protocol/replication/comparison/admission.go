package comparison

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

const (
	// maxComparisonCount covers all cells of a node on 32 rings, and applies without congestion.
	maxComparisonCount = 512
	// congestedComparisonCount is few enough to finish before the next change of the view, and enough to share requests.
	congestedComparisonCount = 64
	// A comparison counts for at most maxAdmissionDuration, so that a long transfer or a slow member delays no other cell for longer.
	maxAdmissionDuration = 4 * time.Second
)

// admissionWindow is the congestion window of a node's comparisons. Without it, a change of the view has every node ask about hundreds of cells at once.
// Where CPU time is short, heartbeats then wait behind those requests, leases lapse, and each lapse needs hundreds of further comparisons.
// See journal/decisions/congestion.md.
type admissionWindow struct {
	runtime sched.Runtime
	// getCongestion is rpc.Client.GetCongestion.
	getCongestion func() time.Duration

	mutex sync.Mutex // protects the fields below
	// admitted is in the order of admission. waiting is ascending by state, and then in the order of arrival.
	admitted, waiting []*admission
	isExpiring        bool
}

// admission is one comparison in an admissionWindow.
type admission struct {
	state      voting.State
	granted    sched.Signal
	admittedAt sched.Instant
}

// admitComparison blocks until the comparison of a cell in state may start. Cells that have not been compared yet go first, and complete ones last.
func (w *admissionWindow) admitComparison(state voting.State) (release func()) {
	added := &admission{state: max(state, voting.StateFetching), granted: w.runtime.NewSignal()}
	w.mutex.Lock()
	index, _ := slices.BinarySearchFunc(w.waiting, added.state+1, func(other *admission, bound voting.State) int { return int(other.state) - int(bound) })
	if w.waiting = slices.Insert(w.waiting, index, added); index == 0 {
		w.admitWaiting()
	}
	if len(w.waiting) > 0 && !w.isExpiring {
		w.isExpiring = true
		w.runtime.Go(w.expireAdmissions)
	}
	w.mutex.Unlock()
	added.granted.Wait(sched.Forever)
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if index := slices.Index(w.admitted, added); index >= 0 {
			w.admitted = slices.Delete(w.admitted, index, index+1)
		}
		w.admitBatch()
	}
}

func (w *admissionWindow) getLimit() int {
	if w.getCongestion() > 0 {
		return congestedComparisonCount
	}
	return maxComparisonCount
}

// admitWaiting fills the window. The caller holds mutex.
func (w *admissionWindow) admitWaiting() {
	for len(w.waiting) > 0 && len(w.admitted) < w.getLimit() {
		next := w.waiting[0]
		w.waiting, w.admitted, next.admittedAt = w.waiting[1:], append(w.admitted, next), w.runtime.Now()
		next.granted.Notify()
	}
}

// admitBatch fills the window once half of it is free, because only comparisons that start together share their requests. The caller holds mutex.
func (w *admissionWindow) admitBatch() {
	if len(w.admitted) <= w.getLimit()/2 {
		w.admitWaiting()
	}
}

// expireAdmissions applies maxAdmissionDuration for as long as any comparison waits.
func (w *admissionWindow) expireAdmissions() {
	for delay := w.dropExpired(); delay > 0; delay = w.dropExpired() {
		sched.Sleep(w.runtime, delay)
	}
}

// dropExpired returns the time until the next admission expires, or zero if no comparison waits.
func (w *admissionWindow) dropExpired() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := w.runtime.Now()
	w.admitted = slices.DeleteFunc(w.admitted, func(running *admission) bool { return now.Sub(running.admittedAt) >= maxAdmissionDuration })
	w.admitBatch()
	if w.isExpiring = len(w.waiting) > 0; !w.isExpiring {
		return 0
	}
	return w.admitted[0].admittedAt.Add(maxAdmissionDuration).Sub(now)
}
