package authority

import (
	"errors"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// probePageSize is enough for one page to suffice in a healthy network.
const probePageSize = 32

// ProbeFunc returns a report from each of the members at positions that answers the gateway.
type ProbeFunc func(positions []placement.Position) ([]api.ProcessReport, error)

// SetProbe sets the function with which Revoke finds the active members that would remain.
func (a *Authority) SetProbe(probe ProbeFunc) { a.probe = probe }

// RemainingCounter counts the active members of a gateway's table that answer that gateway. A gateway that is cut off
// gets the same messages as one that has survived a loss, and its table may lack the departure of any silent member.
type RemainingCounter struct {
	Probe ProbeFunc
	// hasAnswered has an entry for each member that was probed.
	hasAnswered map[placement.Position]bool
}

// CountAnswering returns how many of active answer. It stops probing once they are a close group, and probes no member twice.
func (c *RemainingCounter) CountAnswering(active []placement.Position) (int, error) {
	if c.Probe == nil {
		return 0, errors.New("no probe is set")
	}
	if c.hasAnswered == nil {
		c.hasAnswered = map[placement.Position]bool{}
	}
	for {
		count := 0
		var unprobed []placement.Position
		for _, position := range active {
			if hasAnswered, isProbed := c.hasAnswered[position]; hasAnswered {
				count++
			} else if !isProbed && len(unprobed) < probePageSize {
				unprobed = append(unprobed, position)
			}
		}
		if count >= quorum.GroupSize || len(unprobed) == 0 {
			return count, nil
		}
		reports, err := c.Probe(unprobed)
		if err != nil {
			return 0, err
		}
		for _, position := range unprobed {
			c.hasAnswered[position] = slices.ContainsFunc(reports, func(report api.ProcessReport) bool { return report.Position == position })
		}
	}
}

// listRingMembers divides the active and joining members of the imported table on the ring with ringIndex.
func (a *Authority) listRingMembers(ringIndex int, isRevoked map[placement.Position]bool) (active, joiners, targets []placement.Position) {
	for _, member := range a.members {
		switch {
		case member.State != identity.StateActive && member.State != identity.StateJoining || !member.Certificate.RingPrefixes.HasRing(ringIndex):
		case isRevoked[member.Position]:
			targets = append(targets, member.Position)
		case member.State == identity.StateActive:
			active = append(active, member.Position)
		default:
			joiners = append(joiners, member.Position)
		}
	}
	return active, joiners, targets
}
