package prune

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

// minLastReplyTimeout is the least that a survey waits for the seventh member.
const minLastReplyTimeout = 2 * time.Millisecond

// survey is the state of a group's members, which they report without reading a record.
type survey struct {
	self    placement.Position
	group   placement.Group
	provers []*prover // parallel to group
	// query is the latest one that the members were sent.
	query wire.QueryProver
	// local has the status of the pruner's own queue.
	local     prover
	roundTrip time.Duration
	// isSkipped reports that the members were not asked, and so have no status.
	isSkipped bool
	// isUnsteered reports a batch that is too small to be worth further estimates. It is true if isSkipped is.
	isUnsteered bool
}

// newSurvey returns a survey in which no member has answered.
func newSurvey(view *membership.View, group placement.Group) *survey {
	result := &survey{self: view.Self.Position(), group: group}
	for _, member := range view.GetMembers(group) {
		result.provers = append(result.provers, &prover{member: member})
	}
	return result
}

func (s *Service) isStalled(member *identity.Member) bool {
	return s.Client.GetHealth(member).IsStalled
}

// runSurvey replaces the members' statuses in target by their replies to query. Once a quorum has answered, it waits only as long again,
// unless the seventh reply can decide the result.
func (s *Service) runSurvey(target *survey, query wire.QueryProver) {
	query.Group = target.group.ComputeID()
	target.query = query
	timeout, startedAt := s.getMaxRoundTimeout(), s.Runtime.Now()
	fanout := s.Client.NewFanout(getQueryClass(query), timeout)
	for _, current := range target.provers {
		if current.status, current.reason = nil, wire.StatusNoReply.String(); !s.isStalled(current.member) {
			s.sendQuery(current.member, query, timeout, fanout.Expect(current.member))
		}
	}
	for deadline := startedAt.Add(timeout); fanout.CountPending() > 0; {
		message, ok := fanout.ReceiveUnlessStalled(deadline.Sub(s.Runtime.Now()))
		if !ok {
			break
		}
		current := target.provers[slices.Index(target.group, message.Peer.Position())]
		status, code := rpc.Decode[wire.ProverStatus](message)
		if status != nil && len(query.Keys) > 0 && !status.Held.IsValidFor(len(query.Keys)) {
			status, code = nil, wire.StatusMalformed
		}
		if current.status, current.reason = status, ""; status == nil {
			current.reason = code.String()
			s.Membership.SyncTableOnMismatch(message)
		} else if len(target.listAvailable()) == quorum.Proof {
			target.roundTrip = cmp.Or(target.roundTrip, message.Elapsed)
			lastReplyTimeout := message.Elapsed + minLastReplyTimeout
			if target.needsLastReply(query) {
				lastReplyTimeout = max(lastReplyTimeout, s.getProgressTimeout())
			}
			deadline = min(deadline, s.Runtime.Now().Add(lastReplyTimeout))
		}
	}
	target.local.status = new(s.queue.getStatus(readRequest{peer: target.self, byteCount: int(query.Bytes)}))
}

// awaitShortQueue waits, for up to timeout, until the queue that has delayed a quorum of surveyed the most is within maxDelay.
// It returns false if that has not happened. surveyed must have a quorum of available members.
func (s *Service) awaitShortQueue(surveyed *survey, maxDelay, timeout time.Duration) bool {
	query, quorumDelay := surveyed.query, surveyed.getQuorumTime((*prover).getDelay)
	query.HoldTime, query.AwaitedStart = timeout, maxDelay
	var latest prover
	if index := slices.IndexFunc(surveyed.provers, func(p *prover) bool { return p.getDelay() == quorumDelay }); index >= 0 {
		request := wire.EncodeList(wire.MethodQueryProver, query)
		reply := s.Client.Call(surveyed.provers[index].member, getQueryClass(query), request, timeout)
		reply.Message = wire.SplitReplies(reply.Message, 1)[0]
		latest.status, _ = rpc.Decode[wire.ProverStatus](reply)
	} else {
		request := readRequest{peer: surveyed.self, byteCount: int(query.Bytes)}
		s.queue.holdQuery(request, &query)
		latest.status = new(s.queue.getStatus(request))
	}
	return latest.getDelay() <= maxDelay
}

// needsLastReply reports whether a quorum of replies to query may not be a quorum of holders: one lacks a key, or has no room in a blocked cell.
func (v *survey) needsLastReply(query wire.QueryProver) bool {
	return slices.ContainsFunc(v.listAvailable(), func(p *prover) bool {
		return p.status.Held.Count() < len(query.Keys) || query.IsBlocked && p.status.FreeBytes < record.MaxSize
	})
}

// listAvailable returns the members that would give a proof.
func (v *survey) listAvailable() []*prover {
	return selectProvers(v.provers, func(p *prover) bool { return p.status != nil })
}

// getQuorumTime returns the time within which the pruner and a quorum of the members, which must be available, are done.
func (v *survey) getQuorumTime(getTime func(*prover) time.Duration) time.Duration {
	var times []time.Duration
	for _, current := range v.listAvailable() {
		times = append(times, getTime(current))
	}
	slices.Sort(times)
	return max(times[quorum.Proof-1], getTime(&v.local))
}

// computeBatchBytes returns how many bytes, up to maxChallengeBytes, the pruner and a quorum each read in duration.
func (v *survey) computeBatchBytes(duration time.Duration) int {
	fullTime := v.getQuorumTime(func(p *prover) time.Duration { return computeReadTime(maxChallengeBytes, p.status.BytesPerSecond) })
	return int(maxChallengeBytes * float64(duration) / float64(max(fullTime, duration)))
}

// capacityDigest changes when a member becomes available or gains room for a larger record.
type capacityDigest [quorum.GroupSize]int

func (v *survey) computeCapacityDigest() (digest capacityDigest) {
	for index, current := range v.provers {
		if current.status != nil {
			digest[index] = 1 + bits.Len32(min(current.status.FreeBytes, record.MaxSize))
		}
	}
	return digest
}
