// Package snapshotter prepares membership snapshots for the authority, and signs them on a registrar.
// Package retirement has the rules, and journal/decisions/retirement.md the reasons.
package snapshotter

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/statements"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
)

// maxReportedRangeCount bounds api.SnapshotDraft.Uncovered.
const maxReportedRangeCount = 16

// Config holds a Service's dependencies.
type Config struct {
	Runtime    sched.Runtime
	Client     *rpc.Client
	Logger     *slog.Logger
	Network    *identity.Network
	Key        identity.PrivateKey
	Membership *membership.Service
	Statements *statements.Service
	// ListCoveredKeys is that of checkpoint.Service.
	ListCoveredKeys func(retirement.Tenure) record.RangeSet
}

// Service is one node's part in the signing of snapshots. It has a task only on a registrar.
type Service struct {
	config Config
	start  sync.Once

	mutex sched.Mutex // protects check, which is nil until the first draft
	check *coverageCheck
}

// New returns a service without a task.
func New(config Config) *Service {
	return &Service{config: config, mutex: sched.NewMutex(config.Runtime)}
}

// checkReady returns an error unless the node's table is current, and has had time to learn of the members that the latest snapshot has missed.
func (s *Service) checkReady(localState *membership.LocalState) error {
	now, network := s.config.Runtime.Now(), s.config.Network
	readyAt := localState.GetSnapshot().PreparedAt.Add(2 * network.DepartureTimeout())
	switch remaining := readyAt.Sub(s.config.Runtime.WallTime()); {
	case !localState.HasSupport(now) || now.Sub(localState.LeasedAt) < network.LeaseDuration():
		return fmt.Errorf("the node has not held a lease for the last %v, so its member table may be old", network.LeaseDuration())
	case len(localState.Unanswered) > 0:
		return errors.New("some members have neither answered since the network's recovery nor been declared lost")
	// A time in the future is from a wrong clock, and must not block later snapshots.
	case remaining > 0 && remaining <= 2*network.DepartureTimeout():
		return fmt.Errorf("the latest snapshot is too recent; the next one can follow in %v", remaining.Round(time.Second))
	}
	return nil
}

// PrepareDraft continues the check of the checkpoints for up to stepDuration. It returns the next snapshot once every member
// that matters has been asked, also if some ranges are not covered. The next call then asks about those again.
func (s *Service) PrepareDraft() (api.SnapshotDraft, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	localState := s.config.Membership.GetLocalState()
	if err := s.checkReady(localState); err != nil {
		return api.SnapshotDraft{}, err
	}
	latest, uncovered := localState.GetSnapshot(), record.RangeSet(nil)
	if latest.Floor != 0 {
		if s.check == nil || s.check.marker != latest.Marker {
			s.check = newCoverageCheck(s.config, latest.Marker)
		}
		if !s.check.runStep() {
			return api.SnapshotDraft{UncoveredRangeCount: len(s.check.uncovered)}, nil
		}
		uncovered = s.check.uncovered
	}
	table := s.config.Membership.ExportTable()
	if table.Latest.Marker != latest.Marker {
		return api.SnapshotDraft{}, errors.New("another snapshot has just arrived")
	}
	draft, err := table.PlanSnapshot(s.config.Runtime.WallTime())
	return api.SnapshotDraft{
		IsFinished: true, UncoveredRangeCount: len(uncovered), Uncovered: uncovered[:min(len(uncovered), maxReportedRangeCount)],
		Floor: draft.Floor, Body: draft.Body, MemberCount: len(table.Present), RetiredCount: draft.RetiredCount,
		GenerationHeader: s.config.Membership.DescribeProcess().SnapshotHeader,
	}, err
}

// HandleListUncoveredKeys answers wire.MethodListUncoveredKeys.
func (s *Service) HandleListUncoveredKeys(marker *retirement.Tenure) transport.Message {
	uncovered := s.config.Membership.GetLocalState().Responsibility.Subtract(s.config.ListCoveredKeys(*marker))
	return wire.Encode(wire.StatusOK, &uncovered)
}

// ListAlarms never blocks.
func (s *Service) ListAlarms() []string {
	if backlog := s.config.Membership.MeasureBacklog(); backlog.IsOverdue() {
		return []string{"a membership snapshot is overdue, so this node cannot forget the members that departed long ago"}
	}
	return nil
}
