package snapshotter

import (
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
)

// findDelegation returns the node's delegation as a registrar, unless it has expired or is revoked.
func (s *Service) findDelegation() (identity.Delegation, bool) {
	delegation, found := s.config.Statements.GetSet().FindDelegation(identity.RoleRegistrar, s.config.Key.Public())
	return delegation, found && !delegation.IsExpired(s.config.Runtime.WallTime())
}

// StartIfRegistrar starts the signing of due snapshots once the node has that role. It never blocks.
func (s *Service) StartIfRegistrar() {
	if _, isRegistrar := s.findDelegation(); isRegistrar {
		s.start.Do(func() { s.config.Runtime.Go(s.runSigning) })
	}
}

// runSigning checks at random times, so that two registrars seldom sign at once. That would only waste one snapshot.
func (s *Service) runSigning() {
	for {
		sched.Sleep(s.config.Runtime, sched.AddJitter(s.config.Runtime, s.config.Network.Scale(time.Hour)))
		delegation, isRegistrar := s.findDelegation()
		if !isRegistrar || !s.config.Membership.MeasureBacklog().IsDue() {
			continue
		}
		if err := s.signSnapshot(delegation); err != nil {
			s.config.Logger.Warn("cannot sign the membership snapshot that is due", "error", err)
		}
	}
}

func (s *Service) signSnapshot(delegation identity.Delegation) (err error) {
	var draft api.SnapshotDraft
	for !draft.IsFinished {
		if draft, err = s.PrepareDraft(); err != nil {
			return err
		}
	}
	if !s.config.Membership.MeasureBacklog().AllowsSigning(draft.UncoveredRangeCount, s.countCheckRounds()) {
		return fmt.Errorf("%d ranges lack checkpoints, the first from %s to %s",
			draft.UncoveredRangeCount, draft.Uncovered[0].First, draft.Uncovered[0].Last)
	}
	s.config.Logger.Info("signed a membership snapshot", "floor", draft.Floor, "retired_count", draft.RetiredCount, "uncovered_range_count", draft.UncoveredRangeCount)
	issuer := identity.Issuer{Authority: s.config.Network.Authority, Key: s.config.Key, Delegation: delegation}
	return s.config.Statements.Publish([]identity.Statement{retirement.Draft{Floor: draft.Floor, Body: draft.Body}.Sign(issuer)})
}

// countCheckRounds returns how often the node has asked for the checkpoints of the latest marker.
func (s *Service) countCheckRounds() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.check == nil {
		return 0
	}
	return s.check.roundCount
}
