package checker

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
)

func (j *judge) describeOperation(operation Operation) string {
	return fmt.Sprintf("%s %s via %s at %s got status %d %q", operation.Method, operation.Key.Hex(), j.getName(operation.Gateway), operation.Interval, operation.Status, operation.Error)
}

// checkWrites judges each acknowledgement (P1). checkDisks later compares the named replicas with their disks.
func (j *judge) checkWrites() {
	var sentCount, acknowledgedCount int
	var refused []Operation
	for _, write := range j.history.Operations {
		if !write.isWrite() {
			continue
		}
		sentCount++
		j.indexes[write.Key] = write.Index
		if !write.isSuccess() {
			if write.Status != http.StatusInsufficientStorage && j.mustBeAvailable(write) {
				refused = append(refused, write)
			}
			continue
		}
		acknowledgedCount++
		if savedAt, isSaved := j.savedAt[write.Key]; !isSaved || write.End.Before(savedAt) {
			j.savedAt[write.Key] = write.End
		}
		replicas := sortDistinct(write.Replicas)
		for _, node := range replicas {
			j.holdings[node] = append(j.holdings[node], holding{write.Interval, write.Key, promiseDurableWrite})
		}
		if defect := j.findWriteDefect(write, replicas); j.report.countCheck(promiseDurableWrite, defect != "") {
			j.report.addViolation(promiseDurableWrite, "%s with replicas %v: %s", j.describeOperation(write), j.listNames(replicas), defect)
		}
	}
	j.report.addNote("writes: %d sent, %d acknowledged, %d failed although at most 2 of the group were down", sentCount, acknowledgedCount, len(refused))
	if len(refused) > 0 {
		j.report.addNote("  first: %s", j.describeOperation(refused[0]))
	}
}

func (j *judge) findWriteDefect(write Operation, replicas []Hash) string {
	if len(replicas) < writeQuorum {
		return fmt.Sprintf("%d distinct replicas, expected at least %d", len(replicas), writeQuorum)
	}
	for _, node := range replicas {
		if _, isKnown := j.nodes[node]; !isKnown && !j.header.External {
			return fmt.Sprintf("%s is not a node", node)
		}
		if j.isUnreachable(node, write.Gateway, write.Interval) {
			return j.getName(node) + " was unreachable throughout"
		}
		if j.hasCertainFault(node, write.Interval, EffectDiskFailed) {
			return j.getName(node) + " had a failed disk throughout"
		}
	}
	if outsider, found := j.findOutsider(write.Key, replicas, write.Interval); found {
		return j.getName(outsider) + " is outside the close group"
	}
	return ""
}

// checkReads judges every answer (P3), and the availability of saved records (P2).
func (j *judge) checkReads() {
	var sentCount, excusedCount int
	for _, read := range j.history.Operations {
		if read.isWrite() {
			continue
		}
		sentCount++
		savedAt, isSaved := j.savedAt[read.Key]
		isSaved = isSaved && savedAt.Before(read.Start)
		if defect := j.findReadDefect(read, isSaved); j.report.countCheck(promiseExactRead, defect != "") {
			j.report.addViolation(promiseExactRead, "%s: %s", j.describeOperation(read), defect)
		}
		switch {
		case !isSaved:
		case !j.mustBeAvailable(read):
			if !read.isSuccess() {
				excusedCount++
			}
		case !read.isSuccess() && (j.mayAllHoldersBeDown(read.Key, read.Gateway, read.Interval) || j.mayAllCopiesBeLostOrDown(read)):
			j.report.countUnjudged(promiseReadable)
		default:
			if j.report.countCheck(promiseReadable, !read.isSuccess()) {
				j.report.addViolation(promiseReadable, "%s while %d of its group were down", j.describeOperation(read), j.countDown(read.Key, read.Gateway, read.Interval))
			}
		}
	}
	j.report.addNote("reads: %d sent, %d failed while the gateway or more than 2 of the group were down", sentCount, excusedCount)
}

// mayAllHoldersBeDown reports whether a write quorum of the group that saved key was down during window, and no member of
// its current group that was up is known to hold it. Every copy may then be on the former, whoever has replaced them.
func (j *judge) mayAllHoldersBeDown(key, viewer Hash, window Interval) bool {
	group := j.layout.findNearest(key, groupSize, func(node Hash) bool { return j.isCertainMember(node, window) })
	return j.countDownInGroup(key, viewer, Interval{j.savedAt[key], j.savedAt[key]}, window) >= writeQuorum &&
		!slices.ContainsFunc(group, func(node Hash) bool { return !j.isDown(node, viewer, window) && j.isKnownHolder(node, key, window) })
}

// mayAllCopiesBeLostOrDown reports whether each member of the group that saved the record of read was down or may have lost its copy
// to an injected fault, and no node that was up is known to hold it.
func (j *judge) mayAllCopiesBeLostOrDown(read Operation) bool {
	savedAt := j.savedAt[read.Key]
	group := j.layout.findNearest(read.Key, groupSize, func(node Hash) bool { return j.isPossibleMember(node, Interval{savedAt, savedAt}) })
	for node := range j.nodes {
		isIntact := slices.Contains(group, node) && !j.mayHaveLost(node, read.Key, Interval{savedAt, read.End})
		if !j.isDown(node, read.Gateway, read.Interval) && (isIntact || j.isKnownHolder(node, read.Key, read.Interval)) {
			return false
		}
	}
	return len(group) == groupSize
}

// isKnownHolder reports whether node held key before window, and neither deleted nor lost it until the end of window.
func (j *judge) isKnownHolder(node, key Hash, window Interval) bool {
	return slices.ContainsFunc(j.holdings[node], func(held holding) bool {
		since := Interval{held.Start, window.End}
		return held.key == key && held.End.Before(window.Start) && !j.mayHaveLost(node, key, since) && !j.isDeletionLogged(replica{node, key}, held.promise, since)
	})
}

func (j *judge) findReadDefect(read Operation, isSaved bool) string {
	if read.Status == http.StatusNotFound && isSaved {
		return "not found, but saved at " + formatTime(j.savedAt[read.Key])
	}
	if !read.isSuccess() {
		return ""
	}
	if read.Index >= unwrittenIndex {
		return "success for a record that was never written"
	}
	expected := read.Key
	if read.Status == http.StatusPartialContent {
		expected = sha256.Sum256(j.corpus.generateRecord(read.Index)[read.Offset:])
	}
	if read.Method == http.MethodGet && read.BodyHash != expected {
		return fmt.Sprintf("body has SHA-256 %s, expected %s", read.BodyHash, expected)
	}
	return ""
}

// checkReturns judges what each returned node held when it first voted (P7).
func (j *judge) checkReturns() {
	returnCount := 0
	for _, inventory := range j.history.Inventories {
		if inventory.Source != SourceReturn || j.hasFault(inventory.Node, Interval{inventory.ReturnedAt, inventory.End}, EffectFull) {
			continue
		}
		returnCount++
		held, window := makeSet(inventory.Keys), Interval{inventory.ReturnedAt, inventory.End}
		// A node that was a member at any time during the absence may have taken this node's rank in a group.
		absence := window
		for _, fault := range j.faults[inventory.Node] {
			if fault.overlaps(window) && fault.Start.Before(absence.Start) {
				absence.Start = fault.Start
			}
		}
		members := j.layout.selectNodes(func(node Hash) bool {
			return j.isPossibleMember(node, absence) || j.isAwaitingEviction(node, absence.Start)
		})
		for key, savedAt := range j.savedAt {
			if !savedAt.Before(inventory.ReturnedAt) || !members.isInGroup(inventory.Node, key) {
				continue
			}
			if !held[key] && slices.ContainsFunc(inventory.Deferred, func(keys KeyRange) bool { return keys.contains(key) }) {
				j.report.countUnjudged(promiseCatchUp)
				continue
			}
			// With more than 2 others down, the record may be unfetchable, which does not block a catch-up.
			if !held[key] && (j.countDown(key, inventory.Node, window) > maxDownCount || j.mayAllHoldersBeDown(key, inventory.Node, window)) {
				j.report.countUnjudged(promiseCatchUp)
				continue
			}
			if j.report.countCheck(promiseCatchUp, !held[key]) {
				j.report.addViolation(promiseCatchUp, "%s returned at %s and voted by %s without %s, saved at %s",
					j.getName(inventory.Node), formatTime(inventory.ReturnedAt), formatTime(inventory.Start), key.Hex(), formatTime(savedAt))
			}
		}
	}
	j.report.addNote("returns observed: %d", returnCount)
}
