package monitor

import (
	"cmp"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

// These times are for people, so they do not scale with the network's hour.
const (
	// The first rounds follow each other quickly, so that a newcomer soon knows the size of its share.
	firstProbeInterval = 500 * time.Millisecond
	probeInterval      = 5 * time.Second
	probeTimeout       = 4 * time.Second
	// While processors are scarce, a round waits for a further probeLoadFactor times the scheduling delay, up to maxProbeDelay.
	probeLoadFactor = 128
	maxProbeDelay   = 25 * time.Second
	// interimReportLifetime is short, because a neighbor counts the copies that a report lacks as missing until its next probe.
	interimReportLifetime = time.Second
)

func (s *Service) runProbes() {
	var view *membership.View
	var logged []api.Problem
	for intervals := (sched.Backoff{First: firstProbeInterval, Max: probeInterval}); ; {
		snapshot, nextRoundAt := s.assessNode(), s.Runtime.Now().Add(intervals.NextDelay())
		s.cacheReport(&snapshot)
		if snapshot.View != view {
			view = snapshot.View
			s.trackCells(view)
		}
		s.probeNeighbors(&snapshot)
		nextRoundAt = nextRoundAt.Add(min(probeLoadFactor*s.Client.Scheduler.GetSchedulingDelay(), maxProbeDelay))
		logged = s.logChanges(s.GetStatus(), logged)
		sched.Sleep(s.Runtime, nextRoundAt.Sub(s.Runtime.Now()))
	}
}

func (s *Service) trackCells(view *membership.View) {
	self, keys := view.Self.Position(), view.Retained
	if !view.Self.IsPresent() || len(keys) == 0 { // A leaver still needs some members by which to notice that it is cut off.
		keys = record.RangeSet{record.Span(record.Key(self))}
	}
	cells := slices.Collect(view.Ring.SplitCells(keys))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tracker.SetCells(self, cells, func(limit int) int { return sched.DrawInt(s.Runtime, limit) })
}

// probeNeighbors runs one round, and updates the coverage and the estimate of the archive's size.
func (s *Service) probeNeighbors(snapshot *Snapshot) {
	view, held := snapshot.View, health.NewSpans(snapshot.Held.Add(snapshot.PreviouslyHeld...))
	s.mutex.Lock()
	s.tracker.SetOwnProblems(listProblemCodes(snapshot.Status.Problems))
	s.tracker.IsCatchingUp = snapshot.IsCatchingUp
	s.tracker.Now, s.tracker.StallTimeout = s.Runtime.Now(), health.ComputeStallTimeout(view.ActiveCount, s.Network.DepartureTimeout())
	followUpLimit := s.Client.Scheduler.CountOptionalCalls()
	positions := s.tracker.StartRound(held, followUpLimit, func(position placement.Position) health.Contact {
		return s.getContact(view.GetMember(position))
	})
	s.mutex.Unlock()
	if followUpCount := len(positions) - 2*health.RoutineProbeCount; followUpCount > 0 && followUpLimit > 0 {
		s.Client.Scheduler.ChargeRetries(min(followUpCount, followUpLimit))
	}
	fanout, members := s.Client.NewFanout(transport.ClassControl, probeTimeout+s.Client.GetRetryDelay()), view.GetMembers(positions)
	fanout.Quorum = len(members)
	for _, member := range members {
		fanout.Send(member, wire.MethodProbe.NewRequest())
	}
	var replies []rpc.Reply
	for reply, ok := fanout.Receive(sched.Forever); ok; reply, ok = fanout.Receive(sched.Forever) {
		replies = append(replies, reply)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var heldBytes, heldShare float64
	for _, reply := range replies {
		report, status := rpc.Decode[wire.Report](reply)
		if s.tracker.RecordProbe(reply.Peer.Position(), status != wire.StatusNoReply, report); report != nil {
			heldBytes, heldShare = heldBytes+float64(report.HeldBytes), heldShare+health.UnpackSpans(report.Held).GetShare()
		}
	}
	if s.updateCoverage(held); heldShare > 0 {
		s.progress.archiveBytes = heldBytes / heldShare
	}
}

// updateCoverage needs s.mutex. What has failed during an isolation says nothing about other members, so the end of one discards that.
func (s *Service) updateCoverage(held health.Spans) {
	wasIsolated := s.coverage.IsIsolated
	if s.coverage = s.tracker.ComputeCoverage(held); wasIsolated && !s.coverage.IsIsolated {
		s.tracker.DoubtFailures()
		s.uploads.ForgetFailures(s.Runtime.Now())
		s.reads.ForgetFailures(s.Runtime.Now())
		s.coverage, s.replicatedAt = s.tracker.ComputeCoverage(held), s.Runtime.Now()
	}
}

// getContact sends nothing.
func (s *Service) getContact(member *identity.Member) health.Contact {
	switch isStalled, isHeard := s.Client.PeekHealth(member); {
	case isHeard:
		return health.ContactRecent
	case isStalled:
		return health.ContactStalled
	}
	return health.ContactUnknown
}

// HandleGetReport answers wire.MethodGetReport.
func (s *Service) HandleGetReport() transport.Message {
	snapshot := s.assessNode()
	report, requests := s.buildReport(&snapshot), &snapshot.Status.RecentRequests
	health.AddStoredKeys(report, snapshot.Held.Add(snapshot.Interrupted...))
	if requests.Uploads.SuccessCount+requests.Uploads.FailureCount+requests.Reads.SuccessCount+requests.Reads.FailureCount > 0 {
		report.RecentRequests = requests
	}
	return wire.Encode(wire.StatusOK, report)
}

// HandleProbe answers wire.MethodProbe. A synchronized node builds one report per round, however many neighbors ask, and any other one per interimReportLifetime.
func (s *Service) HandleProbe() transport.Message {
	if report := s.cachedReport.Load(); report != nil {
		return *report
	}
	s.interimMutex.Lock()
	defer s.interimMutex.Unlock()
	if s.Runtime.Now() >= s.interimExpiresAt {
		s.interimReport = wire.Encode(wire.StatusOK, s.buildReport(new(s.assessNode())))
		s.interimExpiresAt = s.Runtime.Now().Add(interimReportLifetime)
	}
	return s.interimReport
}

func (s *Service) cacheReport(snapshot *Snapshot) {
	if snapshot.Status.Synchronized && len(snapshot.Pending) == 0 {
		s.cachedReport.Store(new(wire.Encode(wire.StatusOK, s.buildReport(snapshot))))
	} else {
		s.cachedReport.Store(nil)
	}
}

func listProblemCodes(problems []api.Problem) (codes []api.ProblemCode) {
	for _, problem := range problems {
		codes = append(codes, problem.Code)
	}
	return codes
}

func (s *Service) buildReport(snapshot *Snapshot) *wire.Report {
	status := &snapshot.Status
	report := wire.Report{
		Position: status.Position, Health: health.SelectOwnHealth(status.Problems), Version: status.Version, MaxFeatureLevel: status.MaxFeatureLevel,
		Held: health.NewSpans(snapshot.Held).Pack(), UsedBytes: status.UsedBytes, CapacityBytes: status.UsableCapacityBytes,
		SurplusCount: status.SurplusCount, SurplusBytes: status.SurplusBytes, SurplusAgeSeconds: status.SurplusAgeSeconds, BlockedCellCount: len(status.BlockedCells),
	}
	report.UploadedBytes = status.UploadedBytes
	extension := *cmp.Or(s.reportExtension.Load(), &wire.ReportExtension{})
	extension.UnattributedCellCount, extension.UnattributedReason = health.SummarizeUnattributedCells(status.BlockedCells)
	if extension.FilesystemID != 0 || extension.UnattributedCellCount > 0 {
		report.Extension = codec.Encode(&extension)
	}
	_, report.HeldBytes = s.countRecords(snapshot.Held)
	report.Problems = listProblemCodes(status.Problems)
	for _, cell := range status.BlockedCells {
		for _, member := range cell.Members {
			if len(report.BlockedBy) < quorum.GroupSize && !slices.Contains(report.BlockedBy, member.Position) {
				report.BlockedBy = append(report.BlockedBy, member.Position)
			}
		}
	}
	return &report
}
