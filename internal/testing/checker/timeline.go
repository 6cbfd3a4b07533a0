package checker

import (
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// recoveryTime is how long a node still counts as down after its fault has ended, or after it was first started.
	recoveryTime = 10 * time.Second
	// maxSampleGap is the longest time between two status samples that is taken to hide no change.
	maxSampleGap = 3 * time.Second
)

// timeline answers what is known about each node at each time. Where the history leaves doubt,
// its answers favour the product, so that a reported violation is a real one.
type timeline struct {
	header Header
	layout layout
	nodes  map[Hash]Node
	faults map[Hash][]Fault
	// voting holds the spans in which every sample of a node said that it votes.
	voting map[Hash][]Interval
	// evictions has the destroyed nodes for whose eviction the checker has polled.
	evictions map[Hash]Interval
}

func newTimeline(history *History) *timeline {
	t := &timeline{header: history.Header, nodes: map[Hash]Node{}, faults: map[Hash][]Fault{}, voting: map[Hash][]Interval{}, evictions: map[Hash]Interval{}}
	for _, eviction := range history.Evictions {
		t.evictions[eviction.Node] = eviction.Interval
	}
	for _, node := range history.Nodes {
		t.nodes[node.Position] = node
	}
	t.layout = newLayout(slices.Collect(maps.Values(t.nodes)))
	for _, fault := range history.Faults {
		for _, position := range fault.Nodes {
			t.faults[position] = append(t.faults[position], fault)
		}
	}
	previous := map[Hash]Sample{}
	for _, sample := range listSamples(history) {
		last, isSampled := previous[sample.Node]
		previous[sample.Node] = sample
		if !sample.Voting {
			continue
		}
		spans := t.voting[sample.Node]
		switch gap := (Interval{last.Time, sample.Time}); {
		case !isSampled && t.nodes[sample.Node].JoinedAt.IsZero():
			t.voting[sample.Node] = append(spans, gap)
		case last.Voting && sample.Time.Sub(last.Time) <= maxSampleGap && !t.hasFault(sample.Node, gap, EffectStopped, EffectPaused):
			spans[len(spans)-1].End = sample.Time
		default:
			t.voting[sample.Node] = append(spans, Interval{sample.Time, sample.Time})
		}
	}
	return t
}

// listSamples adds, to a history without a fault timeline, a sample for each refused connection. A restart can fit between two polls.
func listSamples(history *History) []Sample {
	if !history.Header.External {
		return history.Samples
	}
	samples := slices.Clone(history.Samples)
	for _, operation := range history.Operations {
		if operation.Status == 0 && strings.HasSuffix(operation.Error, syscall.ECONNREFUSED.Error()) {
			samples = append(samples, Sample{Time: operation.Start, Node: operation.Gateway})
		}
	}
	slices.SortStableFunc(samples, func(a, b Sample) int { return a.Time.Compare(b.Time) })
	return samples
}

func (t *timeline) getName(position Hash) string {
	if name := t.nodes[position].Name; name != "" {
		return name
	}
	return position.String()
}

func (t *timeline) listNames(positions []Hash) []string {
	names := make([]string, len(positions))
	for index, position := range positions {
		names[index] = t.getName(position)
	}
	return names
}

// hasFault reports whether node may have had a fault with one of effects during window.
func (t *timeline) hasFault(node Hash, window Interval, effects ...Effect) bool {
	return slices.ContainsFunc(t.faults[node], func(fault Fault) bool { return slices.Contains(effects, fault.Effect) && fault.overlaps(window) })
}

// isCertainMember reports whether node was an active member throughout window, and had been one for long enough
// that every node with a lease knew it.
func (t *timeline) isCertainMember(node Hash, window Interval) bool {
	for _, span := range t.voting[node] {
		if span.Start.After(window.Start.Add(-t.header.getDepartureTimeout())) {
			return false
		}
		if !span.End.Before(window.End) {
			return true
		}
		// A node that held a lease when it fell silent cannot be evicted for the length of another lease.
		if window.End.Sub(span.End) <= t.header.getLeaseDuration() && !t.hasDeparted(node, window.End) &&
			t.isSilent(node, Interval{span.End.Add(maxSampleGap), window.End}) {
			return true
		}
	}
	return false
}

func (t *timeline) hasDeparted(node Hash, by time.Time) bool {
	return t.hasFault(node, Interval{by, by}, EffectDeparted)
}

// isPossibleMember reports whether node may have been in close groups during window, or recently enough that its
// records may still have been on their way to other nodes.
func (t *timeline) isPossibleMember(node Hash, window Interval) bool {
	return !t.nodes[node].JoinedAt.After(window.End) && !t.hasDeparted(node, window.Start.Add(-t.header.getReclaimTimeout()))
}

// hasCertainFault reports whether node had a fault with one of effects throughout window.
func (t *timeline) hasCertainFault(node Hash, window Interval, effects ...Effect) bool {
	return slices.ContainsFunc(t.faults[node], func(fault Fault) bool {
		return slices.Contains(effects, fault.Effect) && fault.Certain.contains(window)
	})
}

// isSilent reports whether node was stopped or paused throughout window.
func (t *timeline) isSilent(node Hash, window Interval) bool {
	return t.hasCertainFault(node, window, EffectStopped, EffectPaused)
}

// isSeparated reports whether a partition that matches had exactly one of a and b on its named side.
func (t *timeline) isSeparated(a, b Hash, matches func(Fault) bool) bool {
	for _, pair := range [][2]Hash{{a, b}, {b, a}} {
		for _, fault := range t.faults[pair[0]] {
			if fault.Effect == EffectPartitioned && matches(fault) && !slices.Contains(fault.Nodes, pair[1]) {
				return true
			}
		}
	}
	return false
}

// isUnreachable reports whether node cannot have answered a request from sender that was both sent and answered within window.
func (t *timeline) isUnreachable(node, sender Hash, window Interval) bool {
	return t.isSilent(node, window) || t.isSeparated(node, sender, func(fault Fault) bool { return fault.Certain.contains(window) })
}

// isDown reports whether node counts as down for viewer at some time in window.
func (t *timeline) isDown(node, viewer Hash, window Interval) bool {
	window = window.widen(recoveryTime, 0)
	if t.header.External {
		return !slices.ContainsFunc(t.voting[node], func(span Interval) bool { return span.contains(window) })
	}
	return t.hasFault(node, window, EffectStopped, EffectPaused, EffectDegraded, EffectDiskFailed, EffectFilesLost, EffectDataLost, EffectDeparted) ||
		t.isSeparated(node, viewer, func(fault Fault) bool { return fault.overlaps(window) })
}

// countDown returns how many of the nodes that may be in the close group of key were down for viewer during window, viewer aside.
func (t *timeline) countDown(key, viewer Hash, window Interval) int {
	return t.countDownInGroup(key, viewer, window, window)
}

// countDownInGroup is countDown for the close group as it was during groupWindow.
func (t *timeline) countDownInGroup(key, viewer Hash, groupWindow, window Interval) (downCount int) {
	t.layout.findNearest(key, groupSize, func(node Hash) bool {
		if node != viewer && t.isPossibleMember(node, window) && t.isDown(node, viewer, window) {
			downCount++
		}
		return t.isCertainMember(node, groupWindow)
	})
	return downCount
}

// mustBeAvailable reports whether operation went to a working gateway while at most 2 of the key's group were down.
func (t *timeline) mustBeAvailable(operation Operation) bool {
	return operation.Start.Sub(t.nodes[operation.Gateway].JoinedAt) > recoveryTime &&
		!t.isDown(operation.Gateway, operation.Gateway, operation.Interval) &&
		t.countDown(operation.Key, operation.Gateway, operation.Interval) <= maxDownCount
}

// findOutsider returns a node of claimed that cannot have been in one close group of key with the others during window,
// because at least 7 nodes that are certain members or in claimed are nearer.
func (t *timeline) findOutsider(key Hash, claimed []Hash, window Interval) (Hash, bool) {
	group := t.layout.findNearest(key, groupSize, func(node Hash) bool {
		return slices.Contains(claimed, node) || t.isCertainMember(node, window)
	})
	for _, node := range claimed {
		// The history of an external deployment can lack a member that joined just before its end.
		if _, isKnown := t.nodes[node]; (isKnown || !t.header.External) && len(group) == groupSize && !slices.Contains(group, node) {
			return node, true
		}
	}
	return Hash{}, false
}

// mayHaveLost reports whether an injected fault may have destroyed node's copy of key during window.
func (t *timeline) mayHaveLost(node, key Hash, window Interval) bool {
	return slices.ContainsFunc(t.faults[node], func(fault Fault) bool {
		return fault.Effect == EffectDataLost && fault.overlaps(window) && (len(fault.Keys) == 0 || slices.Contains(fault.Keys, key))
	})
}

// wasCorrupted reports whether an injected fault altered node's copy of key. A node may list such a copy until it reads it.
func (t *timeline) wasCorrupted(node, key Hash) bool {
	return slices.ContainsFunc(t.faults[node], func(fault Fault) bool { return slices.Contains(fault.Keys, key) })
}
