package replication

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/membership"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	// defaultStepBytes makes one step's surplus provable in about 6 minutes of sequential reads on a hard disk.
	defaultStepBytes = 32 << 30
	// minStepBytes keeps a join with little data to one or two member records.
	minStepBytes = 16 << 20
)

// join is the state of one stay in identity.StateJoining.
type join struct {
	service     *Service
	incarnation uint64
	startedAt   sched.Instant
	// copied has the keys that the node has fetched; it is a superset of the published reach.
	copied record.RangeSet
	// publishedAtBytes is the service's fetched bytes at the last step.
	publishedAtBytes int64
	// waitUntil is when the node stops waiting for other joining members to take the rest of its range, or zero.
	waitUntil sched.Instant
}

// runJoin takes over the node's range step by step whenever the node is joining.
func (s *Service) runJoin() {
	changed := s.Membership.Subscribe()
	var current *join
	for retryDelay := firstSyncRetryDelay; ; {
		standing, now := s.Membership.GetStanding(), s.Runtime.Now()
		if standing.Self.GetState() != identity.StateJoining {
			current = nil
		} else if current == nil || current.incarnation != standing.Self.Incarnation {
			current = &join{service: s, incarnation: standing.Self.Incarnation, startedAt: now, publishedAtBytes: s.fetchedBytes.Load()}
		}
		switch {
		case current == nil || !standing.HasLease(now):
			changed.Wait(sched.Forever)
		case s.isReachable() && current.advance(standing):
			retryDelay = firstSyncRetryDelay
		default:
			changed.Wait(sched.AddJitter(s.Runtime, retryDelay))
			retryDelay = min(2*retryDelay, s.getMaxRetryDelay())
		}
	}
}

func (s *Service) isReachable() bool {
	text := ""
	if s.CheckReachable != nil {
		if err := s.CheckReachable(); err != nil {
			text = "this node cannot become active: " + err.Error()
		}
	}
	s.setAlarm(alarmUnreachable, text)
	return text == ""
}

// advance copies one piece or publishes one step, and returns false if it can do neither.
func (j *join) advance(standing *membership.Standing) bool {
	s, self := j.service, standing.Self
	j.copied = j.copied.Add(self.Reach...)
	if len(standing.Retained.Subtract(j.copied)) == 0 {
		return s.Membership.ChangeState(self, identity.StateActive, nil)
	}
	// Keys that other joining members will take are not copied, unless those members take much longer than this node.
	missing := standing.GetFutureRing().FindResponsibility(self.Position()).Subtract(j.copied)
	if now := s.Runtime.Now(); len(missing) > 0 {
		j.waitUntil = 0
	} else if j.waitUntil == 0 {
		j.waitUntil = now.Add(2*now.Sub(j.startedAt) + 2*s.getMaxRetryDelay())
	} else if now >= j.waitUntil {
		missing = standing.Retained.Subtract(j.copied)
	}
	stepBytes := cmp.Or(s.Options.StepBytes, defaultStepBytes)
	if (len(missing) == 0 || s.fetchedBytes.Load()-j.publishedAtBytes >= max(s.Options.StepBytes/2, minStepBytes)) && j.publishReach(self) {
		return true
	}
	for _, piece := range j.listPieces(standing, missing) {
		piece = s.limitPiece(standing, piece, stepBytes)
		s.mutex.Lock()
		s.formerHolders = append(s.formerHolders, slices.DeleteFunc(slices.Clone(piece.Group), func(position placement.Position) bool {
			return slices.Contains(s.formerHolders, position)
		})...)
		s.mutex.Unlock()
		switch s.syncCell(standing, piece, transport.ClassHandoff) {
		case syncComplete:
			j.copied = j.copied.Add(piece.Range)
			return true
		case syncFull:
			return j.publishReach(self)
		case syncFailed:
			if s.Membership.GetStanding().View != standing.View {
				return true
			}
		}
	}
	return j.publishReach(self)
}

// publishReach takes over the copied keys, and returns false if there is nothing new to publish.
func (j *join) publishReach(self *identity.Member) bool {
	if slices.Equal(j.copied, self.Reach) || len(j.copied) > identity.MaxReachCount {
		return false
	}
	j.publishedAtBytes = j.service.fetchedBytes.Load()
	j.service.Membership.ChangeState(self, identity.StateJoining, j.copied)
	return true
}

// listPieces splits missing so that each piece has one group now and one in the future. The pieces nearest to the node
// come first: they stay in its range even if it does not know every other joining member yet.
func (j *join) listPieces(standing *membership.Standing, missing record.RangeSet) (pieces []placement.Cell) {
	for future := range standing.GetFutureRing().SplitCells(missing) {
		pieces = slices.AppendSeq(pieces, standing.Ring.SplitCells(record.RangeSet{future.Range}))
	}
	self := record.Key(standing.Self.Position())
	slices.SortStableFunc(pieces, func(a, b placement.Cell) int {
		if placement.IsNearer(self, placement.Position(a.Range.Interpolate(1, 2)), placement.Position(b.Range.Interpolate(1, 2))) {
			return -1
		}
		return 1
	})
	return pieces
}

// limitPiece shortens piece, at the end that is farther from the node, to about stepBytes of records.
func (s *Service) limitPiece(standing *membership.Standing, piece placement.Cell, stepBytes int64) placement.Cell {
	members, _ := s.rankMembers(standing.GetMembers(piece.Group))
	if len(members) == 0 {
		return piece
	}
	request := wire.Encode(wire.MethodSummarize, &wire.Summarize{Range: piece.Range, PartCount: 1})
	fanout := s.Client.NewFanout(transport.ClassRepair, summaryTimeout)
	for _, member := range members[:min(len(members), completeQuorum)] {
		fanout.Send(member, request)
	}
	message, _ := fanout.ReceiveUnlessStalled(summaryTimeout)
	reply, _ := rpc.Decode[wire.SummarizeReply](message)
	if reply == nil || len(reply.Parts) != 1 || reply.Parts[0].Bytes <= stepBytes {
		return piece
	}
	const maxPieceCount = 1024
	pieceCount := int(min(reply.Parts[0].Bytes/stepBytes, maxPieceCount) + 1)
	if keys := &piece.Range; placement.IsNearer(record.Key(standing.Self.Position()), placement.Position(keys.First), placement.Position(keys.Last)) {
		keys.Last = keys.Interpolate(1, pieceCount)
	} else {
		keys.First = keys.Interpolate(pieceCount-1, pieceCount)
	}
	return piece
}
