package monitor

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/allowance"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

const (
	// branchCount is the fan-out of a survey. Three levels reach 46,656 members.
	branchCount   = 36
	surveyTimeout = 28 * time.Second
	// relayMargin is the part of its time that a relay leaves for the transfer of its reply.
	relayMargin = 3 * time.Second
	// A further candidate for a relay is pinged after each relayHedgeDelay, up to maxRelayCandidateCount.
	relayHedgeDelay        = 400 * time.Millisecond
	maxRelayCandidateCount = 16
	// maxRelayCount bounds the surveys that a node relays at a time. One survey can pass through a node at each level.
	maxRelayCount = 8
)

// SurveyNetwork asks every present member for its report, through a tree of relays, and returns within surveyTimeout.
func (s *Service) SurveyNetwork() api.NetworkStatus {
	members := s.listSurveyed(&wire.Survey{Last: placement.Position(record.FullRange.Last)})
	ring, reports := s.TakeSnapshot().View.Ring, s.collectReports(members, s.Runtime.Now().Add(surveyTimeout))
	spaceNotice := health.DivideSharedSpace(reports)
	status := health.EvaluateNetwork(ring, members, reports)
	room := health.MeasureRoom(ring, reports)
	status.Summary, status.CapacityBytes = status.Summary+spaceNotice, room.CapacityBytes
	status.Uploads = health.SummarizeUploads(members, reports, room, s.IsOverAllowance, s.Network.Scale(allowance.Period))
	return status
}

// HandleSurvey answers wire.MethodSurvey.
func (s *Service) HandleSurvey(request *wire.Survey) transport.Message {
	defer s.relayCount.Add(-1)
	if s.relayCount.Add(1) > maxRelayCount {
		return wire.StatusRefused.NewReply()
	}
	members := s.listSurveyed(request)
	return wire.Encode(wire.StatusOK, &wire.SurveyReply{Reports: s.collectReports(members, s.Runtime.Now().Add(min(request.Timeout, surveyTimeout)))})
}

// listSurveyed returns the present members in the range of survey.
func (s *Service) listSurveyed(survey *wire.Survey) (members []*identity.Member) {
	for member := range s.WalkMembers(survey.First) {
		if member.Position().Compare(survey.Last) > 0 {
			break
		} else if member.IsPresent() {
			members = append(members, member)
		}
	}
	return members
}

func isSurveyed(survey *wire.Survey, position placement.Position) bool {
	return survey.First.Compare(position) <= 0 && position.Compare(survey.Last) <= 0
}

// collectReports splits members, which are in ascending order, into at most branchCount branches, and surveys them concurrently.
func (s *Service) collectReports(members []*identity.Member, deadline sched.Instant) []wire.Report {
	branches := slices.Collect(slices.Chunk(members, max(1, (len(members)+branchCount-1)/branchCount)))
	reports, tasks := make([][]wire.Report, len(branches)), sched.NewTaskGroup(s.Runtime, branchCount)
	for index, branch := range branches {
		tasks.Go(func() { reports[index] = s.surveyBranch(branch, deadline) })
	}
	tasks.Wait()
	return slices.Concat(reports...)
}

// surveyBranch has one member of branch survey all of it. If that fails, this node splits the branch itself.
func (s *Service) surveyBranch(branch []*identity.Member, deadline sched.Instant) []wire.Report {
	switch {
	case deadline.Sub(s.Runtime.Now()) < probeTimeout:
		return nil
	case len(branch) == 1:
		return []wire.Report{s.requestReport(branch[0])}
	}
	relay := s.findRelay(branch, deadline)
	if timeout := deadline.Sub(s.Runtime.Now()); relay != nil && timeout > relayMargin {
		survey := &wire.Survey{First: branch[0].Position(), Last: branch[len(branch)-1].Position(), Timeout: timeout - relayMargin}
		if reply, _ := rpc.Decode[wire.SurveyReply](s.Client.Call(relay, transport.ClassRepair, wire.Encode(wire.MethodSurvey, survey), timeout)); reply != nil {
			return slices.DeleteFunc(reply.Reports, func(report wire.Report) bool { return !isSurveyed(survey, report.Position) })
		}
	}
	return s.collectReports(branch, deadline)
}

// findRelay returns a member of branch that has just answered, or nil.
func (s *Service) findRelay(branch []*identity.Member, deadline sched.Instant) *identity.Member {
	fanout, firstIndex := s.Client.NewFanout(transport.ClassControl, probeTimeout), sched.DrawInt(s.Runtime, len(branch))
	for count := 0; s.Runtime.Now() < deadline; count++ {
		if count < min(len(branch), maxRelayCandidateCount) {
			fanout.Send(branch[(firstIndex+count)%len(branch)], wire.MethodPing.NewRequest())
		} else if fanout.CountPending() == 0 {
			break
		}
		if reply, ok := fanout.Receive(relayHedgeDelay); ok && reply.GetStatus() == wire.StatusOK {
			return reply.Peer
		}
	}
	return nil
}

// requestReport returns member's report, or one without a health that stands for it.
func (s *Service) requestReport(member *identity.Member) wire.Report {
	fanout := s.Client.NewFanout(transport.ClassControl, probeTimeout)
	fanout.Send(member, wire.MethodGetReport.NewRequest())
	reply, _ := fanout.Receive(probeTimeout)
	if report, _ := rpc.Decode[wire.Report](reply); report != nil && report.Position == member.Position() {
		return *report
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return wire.Report{Position: member.Position(), Version: s.tracker.GetVersion(member.Position())}
}
