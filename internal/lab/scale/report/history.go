package report

import (
	"math"
	"slices"
	"sort"

	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

// history is the transitions of one node, in ascending order of time.
type history []results.Transition

// episode is a time during which a node had a condition. Its end is infinite if the results show none.
type episode struct {
	// start is when a poll first showed the condition, and end an estimate.
	start, end float64
	// isInterrupted is true if the node was stopped before it had finished.
	isInterrupted bool
}

// listEpisodes returns the times during which the node ran, and had any of conditions.
func (h history) listEpisodes(conditions results.State) (episodes []episode) {
	isOpen := false
	for _, transition := range h {
		state := transition.GetState()
		switch hasCondition := state.HasAny(conditions) && !state.HasAny(results.StateDown); {
		case hasCondition && !isOpen:
			episodes, isOpen = append(episodes, episode{start: transition.GetTime(), end: math.Inf(1)}), true
		case !hasCondition && isOpen && state&^results.StatePaused != results.StateSilent: // A new process of the driver begins with that state.
			last := &episodes[len(episodes)-1]
			last.end, last.isInterrupted, isOpen = transition.EstimateTime(), state.HasAny(results.StateDown), false
		}
	}
	return episodes
}

// findEnd returns the end of the last episode of conditions that ends after from and starts before cutoff.
// It returns false if there is none, or the node was stopped during it.
func (h history) findEnd(conditions results.State, from, cutoff float64) (end float64, isFound bool) {
	for _, next := range h.listEpisodes(conditions) {
		if next.start >= cutoff || isFound && h.wasDown(end, next.start) {
			break
		} else if next.end > from {
			end, isFound = next.end, !next.isInterrupted
		}
	}
	return end, isFound
}

func (h history) wasDown(from, until float64) bool {
	return h.sumTime(results.StateDown, from, until) > 0
}

// isDownThroughout reports whether the node had no process at any time between from and until.
func (h history) isDownThroughout(from, until float64) bool {
	return h.getState(from).HasAny(results.StateDown) && !slices.ContainsFunc(h, func(next results.Transition) bool {
		return next.GetTime() > from && next.GetTime() <= until && !next.GetState().HasAny(results.StateDown)
	})
}

// getState returns the state at time.
func (h history) getState(time float64) results.State {
	if next := sort.Search(len(h), func(index int) bool { return h[index].GetTime() > time }); next > 0 {
		return h[next-1].GetState()
	} else if len(h) > 0 {
		return h[0].GetState()
	}
	return results.StateDown
}

// sumTime returns the seconds between from and until during which the node had any of conditions.
func (h history) sumTime(conditions results.State, from, until float64) float64 {
	return h.sumTimeWithin(conditions, conditions, from, until)
}

// sumTimeWithin is sumTime for the time during which the node also had any of outer.
func (h history) sumTimeWithin(outer, conditions results.State, from, until float64) (seconds float64) {
	for index, transition := range h {
		end := until
		if index+1 < len(h) {
			end = min(end, h[index+1].GetTime())
		}
		if state := transition.GetState(); state.HasAny(outer) && state.HasAny(conditions) {
			seconds += max(end-max(transition.GetTime(), from), 0)
		}
	}
	return seconds
}
