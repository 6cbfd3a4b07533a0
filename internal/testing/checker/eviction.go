package checker

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"time"
)

// The panel that evicts a member, as docs/protocol.md defines it.
const (
	panelSize         = 16
	maxAbstainerCount = 3
)

// Eviction bounds the time at which a destroyed node left the groups.
type Eviction struct {
	// Interval runs from the last poll at which a voting node listed it to the first at which one did not.
	Interval
	Node Hash `json:"node"`
}

// recordEviction polls random voting nodes until one no longer lists destroyed as a member, or ctx ends.
func (o *observer) recordEviction(ctx context.Context, destroyed Hash, random *rand.Rand) {
	eviction := Eviction{Interval: Interval{time.Now(), endOfTime}, Node: destroyed}
	for eviction.End.Equal(endOfTime) && sleepContext(ctx, sampleInterval) == nil {
		start := time.Now()
		if members, ok := o.fetchVotersMembers(ctx, random); ok && slices.ContainsFunc(members, func(member Node) bool { return member.Position == destroyed }) {
			eviction.Start = start
		} else if ok {
			eviction.End = time.Now()
		}
	}
	o.recorder.appendEvent(event{Eviction: &eviction})
}

// fetchVotersMembers returns the members in the table of a random node, and false unless that node votes.
func (o *observer) fetchVotersMembers(ctx context.Context, random *rand.Rand) ([]Node, bool) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	target, found := o.roster.drawGateway(random)
	if !found {
		return nil, false
	}
	if status, err := o.client.fetchStatus(ctx, target.url); err != nil || !status.Voting {
		return nil, false
	}
	members, err := o.client.fetchMembers(ctx, target.url)
	return members, err == nil
}

// isAwaitingEviction reports whether node is destroyed, and may have been in the groups at or after since.
func (t *timeline) isAwaitingEviction(node Hash, since time.Time) bool {
	eviction, isDestroyed := t.evictions[node]
	return isDestroyed && eviction.End.After(since)
}

// listPanel returns the panel of subject at now.
func (t *timeline) listPanel(subject Hash, now time.Time) (panel []Hash) {
	var members []Node
	for position, node := range t.nodes {
		isPresent := !t.hasDeparted(position, now) || t.isAwaitingEviction(position, now.Add(-t.header.getDepartureTimeout()))
		if isPresent && position != subject && !node.JoinedAt.After(now) {
			members = append(members, Node{Position: position})
		}
	}
	ring := newLayout(members)
	for index := range byte(panelSize) {
		panel = append(panel, ring.findNearest(sha256.Sum256(append(subject[:], index+1)), 1, func(node Hash) bool { return !slices.Contains(panel, node) })...)
	}
	return panel
}

// isEvictable reports whether enough of the panel of subject have been able to sign its eviction for the departure timeout before now.
// A signer must have voted for another departure timeout before that, and a group of members must remain.
func (t *timeline) isEvictable(subject Hash, now time.Time) bool {
	panel, window := t.listPanel(subject, now), Interval{now.Add(-2 * t.header.getDepartureTimeout()), now}
	signerCount := 0
	for _, member := range panel {
		if slices.ContainsFunc(t.voting[member], func(span Interval) bool { return span.contains(window) }) {
			signerCount++
		}
	}
	return signerCount >= groupSize && 3*signerCount >= 2*len(panel) && len(panel)-signerCount <= maxAbstainerCount
}

// checkEvictions judges that no destroyed node is a member after 30 scaled minutes, unless too much of its panel cannot sign (P7).
func (j *judge) checkEvictions() {
	var longestDelay time.Duration
	for _, fault := range j.history.Faults {
		for _, node := range fault.Nodes {
			eviction, isDestroyed := j.evictions[node]
			if !isDestroyed || fault.Effect != EffectDeparted {
				continue
			}
			longestDelay = max(longestDelay, eviction.Start.Sub(fault.Start))
			deadline := fault.Start.Add(j.header.getReclaimTimeout())
			now := deadline
			for now.Before(eviction.Start) && !j.isEvictable(node, now) {
				now = now.Add(sampleInterval)
			}
			if isOverdue := now.Before(eviction.Start); !isOverdue && deadline.Before(eviction.Start) {
				j.report.countUnjudged(promiseCatchUp)
			} else if j.report.countCheck(promiseCatchUp, isOverdue) {
				j.report.addViolation(promiseCatchUp, "%s was destroyed at %s and is still a member at %s, although its panel can evict it",
					j.getName(node), formatTime(fault.Start), formatTime(now))
			}
		}
	}
	if len(j.evictions) > 0 {
		j.report.addNote("destroyed nodes: %d; longest time until an eviction: over %v", len(j.evictions), longestDelay.Round(time.Second))
	}
}
