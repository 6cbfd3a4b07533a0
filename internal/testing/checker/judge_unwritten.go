package checker

import (
	"maps"
	"net/http"
	"slices"
	"time"
)

// checkUnwrittenReads requires 404 for a key that no client has sent (P2), unless faults of that key's holders excuse the failure.
func (j *judge) checkUnwrittenReads() {
	var sentCount, judgedCount, excusedCount int
	for _, read := range j.history.Operations {
		if read.isWrite() || read.Index < unwrittenIndex {
			continue
		}
		sentCount++
		isFailed := read.Status != http.StatusNotFound && !read.isSuccess() // checkReads reports a success.
		recent := read.widen(max(j.header.getReclaimTimeout(), recoveryTime), 0)
		unsettled := j.selectHolders(read.Key, recent, func(node Hash) bool { return j.isUnsettled(node, recent) })
		if !j.mustBeAvailable(read) || len(unsettled) > maxDownCount || isFailed && j.mayAwaitRevocation(read) {
			if isFailed {
				excusedCount++
			}
			continue
		}
		if judgedCount++; j.report.countCheck(promiseReadable, isFailed) {
			j.report.addViolation(promiseReadable, "%s for an unwritten key, expected 404: its only faulty or new holders are %v", j.describeOperation(read), j.listNames(unsettled))
		}
	}
	j.report.addNote("reads of unwritten keys: %d sent, %d judged, %d failed with an excuse", sentCount, judgedCount, excusedCount)
}

// selectHolders returns the nodes for which isSelected is true, among those that may have been in the group of key during window.
func (j *judge) selectHolders(key Hash, window Interval, isSelected func(node Hash) bool) (selected []Hash) {
	j.layout.findNearest(key, groupSize, func(node Hash) bool {
		if j.isPossibleMember(node, window) && isSelected(node) {
			selected = append(selected, node)
		}
		return j.isCertainMember(node, window)
	})
	return selected
}

// isUnsettled reports whether node had a fault or did not vote during window. It or its successor may then lack a complete comparison.
func (j *judge) isUnsettled(node Hash, window Interval) bool {
	return j.hasAnyFault(node, window) || !slices.ContainsFunc(j.voting[node], func(span Interval) bool { return span.contains(window) })
}

func (j *judge) hasAnyFault(node Hash, window Interval) bool {
	return slices.ContainsFunc(j.faults[node], func(fault Fault) bool { return fault.overlaps(window) })
}

// mayAwaitRevocation reports whether a member has departed, and the holders with a fault so far could have been a write quorum of the key of read.
// A possible-loss alarm may then last until the authority acts.
func (j *judge) mayAwaitRevocation(read Operation) bool {
	past := Interval{time.Time{}.Add(j.header.Hour), read.End} // The spans of the founders' votes begin at the zero time.
	return slices.ContainsFunc(slices.Collect(maps.Keys(j.nodes)), func(node Hash) bool { return j.hasDeparted(node, read.End) }) &&
		len(j.selectHolders(read.Key, past, func(node Hash) bool { return j.hasAnyFault(node, past) })) >= writeQuorum
}
