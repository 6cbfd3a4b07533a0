package authority

import (
	"errors"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// The gateway may be cut off, and the silent member may have left.
func TestRevokeCountsOnlyMembersThatAnswer(t *testing.T) {
	authority := openWithActiveFounders(t)
	revoke := func(probe ProbeFunc) error {
		authority.SetProbe(probe)
		_, err := authority.Revoke([]string{authority.members[0].Position.String()}, identity.RevocationLost)
		return err
	}
	probe := buildProbe(authority.members[1].Position)
	requireError(t, revoke(probe), "1 active members do not answer the gateway")
	requireError(t, revoke(func([]placement.Position) ([]api.ProcessReport, error) { return nil, errors.New("timeout") }), "timeout")
	if saved := authority.GetNetwork().Revocations; len(saved) > 0 {
		t.Errorf("the refusals have saved %v, expected no revocation", saved)
	}
	authority.SetForced(true)
	if err := revoke(probe); err != nil {
		t.Errorf("the forced revocation returned %v, expected no error", err)
	}
}

func TestCountAnsweringProbesFewMembersOnce(t *testing.T) {
	active, probedCount := placement.SpreadPositions(1000), 0
	counter := RemainingCounter{Probe: func(positions []placement.Position) ([]api.ProcessReport, error) {
		probedCount += len(positions)
		return buildProbe(active[:probePageSize]...)(positions)
	}}
	for range 2 {
		count, err := counter.CountAnswering(active)
		if count != probePageSize || err != nil || probedCount != 2*probePageSize {
			t.Errorf("CountAnswering returned %d and %v after %d probes, expected %d after %d", count, err, probedCount, probePageSize, 2*probePageSize)
		}
	}
}
