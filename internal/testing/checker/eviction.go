package checker

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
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

// isAwaitingEviction reports whether node is destroyed, was still listed after its eviction was due, and may have been in the groups at or after since.
func (t *timeline) isAwaitingEviction(node Hash, since time.Time) bool {
	eviction, isDestroyed := t.evictions[node]
	return isDestroyed && t.hasDeparted(node, eviction.Start.Add(-t.header.getReclaimTimeout()-time.Nanosecond)) && eviction.End.After(since)
}

// countOtherMembers returns the number of members other than subject at now. A destroyed one counts only if it was still listed at listedAt.
func (t *timeline) countOtherMembers(subject Hash, now, listedAt time.Time) (count int) {
	for position, node := range t.nodes {
		if position != subject && !node.JoinedAt.After(now) && (!t.hasDeparted(position, now) || !t.evictions[position].Start.Before(listedAt)) {
			count++
		}
	}
	return count
}

// checkEvictions judges that no destroyed node is a member after 30 scaled minutes, unless under a group of others would remain (P7).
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
			// Newcomers that complete the group get the same time.
			otherCount := max(j.countOtherMembers(node, deadline, deadline), j.countOtherMembers(node, eviction.Start.Add(-j.header.getReclaimTimeout()), eviction.Start))
			if isLate := deadline.Before(eviction.Start); isLate && otherCount < groupSize {
				j.report.countUnjudged(promiseCatchUp)
			} else if j.report.countCheck(promiseCatchUp, isLate) {
				j.report.addViolation(promiseCatchUp, "%s was destroyed at %s and is still a member at %s", j.getName(node), formatTime(fault.Start), formatTime(eviction.Start))
			}
		}
	}
	if len(j.evictions) > 0 {
		j.report.addNote("destroyed nodes: %d; longest time until an eviction: over %v", len(j.evictions), longestDelay.Round(time.Second))
	}
}
