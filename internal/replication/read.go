package replication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/membership"
	"github.com/fenwick-commons/fenwick/internal/qos"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/store"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	// smallRecordSize is the largest record that a hedged request returns, and whose latency steers background work.
	smallRecordSize = 64 << 10
	minHedgeDelay   = 2 * time.Millisecond
	maxHedgeDelay   = 250 * time.Millisecond
	// minDialHedgeDelay precedes a hedge that needs a handshake. Otherwise a short stall makes each read dial its whole group,
	// and the handshakes prolong the stall.
	minDialHedgeDelay = 30 * time.Millisecond
	// largeHedgeDelay is added to the delay before a second transfer of a large record.
	largeHedgeDelay = 40 * time.Millisecond
	// stragglerTimeout bounds the wait for a member that responds to pings but not to the read.
	stragglerTimeout = 2 * time.Second
)

// latencyEstimate is a smoothed mean and deviation, as in TCP's retransmission timer.
type latencyEstimate struct {
	mutex           sync.Mutex // protects the fields below
	mean, deviation time.Duration
}

func (e *latencyEstimate) add(sample time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	difference := min(sample, 4*e.mean+minHedgeDelay) - e.mean
	e.mean, e.deviation = e.mean+difference/8, e.deviation+(max(difference, -difference)-e.deviation)/8
}

func (e *latencyEstimate) getUpperBound() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return min(max(e.mean+4*e.deviation, minHedgeDelay), maxHedgeDelay)
}

// rankMembers sorts members by expected latency, with a random factor that spreads the load among similar ones.
func (s *Service) rankMembers(members []*identity.Member) (ranked []*identity.Member, connectedCount int) {
	type scoredMember struct {
		member *identity.Member
		score  time.Duration
	}
	var factors [quorum.GroupSize]byte
	s.Runtime.FillRandom(factors[:])
	scored := make([]scoredMember, 0, quorum.GroupSize)
	for index, member := range members {
		health := s.Client.GetHealth(member)
		score := (health.Delay + time.Millisecond) / 256 * (256 + time.Duration(factors[index%len(factors)]))
		if health.IsStalled {
			score += time.Hour
		}
		if s.Client.IsConnected(member) {
			connectedCount++
		} else {
			score = 4*score + 10*time.Millisecond
		}
		scored = append(scored, scoredMember{member, score})
	}
	slices.SortStableFunc(scored, func(a, b scoredMember) int { return cmp.Compare(a.score, b.score) })
	for index := range scored {
		members[index] = scored[index].member
	}
	return members, connectedCount
}

// ReadRecord implements api.Node.
func (s *Service) ReadRecord(key record.Key) ([]byte, error) { return s.readRecord(key, false) }

// ReadForCheck is ReadRecord for a check of copies, whose own latency must not slow the proofs that it waits for.
func (s *Service) ReadForCheck(key record.Key) ([]byte, error) { return s.readRecord(key, true) }

func (s *Service) readRecord(key record.Key, isBackground bool) ([]byte, error) {
	if data, found := s.cache.get(key); found {
		return data, nil
	}
	startedAt := s.Runtime.Now()
	for attemptIndex := 0; ; attemptIndex++ {
		standing := s.Membership.GetStanding()
		read := readAttempt{service: s, view: standing.View, key: key, isBackground: isBackground, attempt: attempt{deadline: s.getAttemptDeadline(startedAt, 0)}}
		if standing.MayVote(s.Runtime.Now(), record.Span(key)) && read.readLocally() || read.askGroup() || read.askLastResorts() {
			s.cache.add(key, read.data)
			return read.data, nil
		}
		if read.isAbsent() {
			return nil, fmt.Errorf("read record %s: %w", key, api.ErrNotFound)
		}
		if !s.waitToRetry(&read.attempt, startedAt, attemptIndex) {
			return nil, fmt.Errorf("read record %s: %w: no member returned it, and %d of %d required members voted absent (%s)",
				key, api.ErrUnavailable, read.countStatus(wire.StatusAbsent), quorum.Absent, read.describe(wire.StatusAbsent))
		}
	}
}

// readAttempt is one search for a record in one view. Its ask methods return true once data is set.
type readAttempt struct {
	attempt
	service *Service
	view    *membership.View
	key     record.Key
	fanout  *rpc.Fanout
	// isBackground keeps the attempt's latency from the governor.
	isBackground bool

	data []byte
	// isListed reports that some member has or wants the record, which rules out "not found".
	isListed bool
	// withholders have the record but did not return it, for its size or because they are catching up.
	withholders []*identity.Member
}

func (r *readAttempt) isAbsent() bool {
	return r.countStatus(wire.StatusAbsent) >= quorum.Absent && !r.isListed
}

func (r *readAttempt) readLocally() bool {
	data, err := r.service.readStore(r.key)
	r.data = data
	return err == nil && record.ComputeKey(data) == r.key
}

func (r *readAttempt) send(member *identity.Member, sizeLimit uint32, isLastResort bool) {
	r.fanout.Send(member, wire.Encode(wire.MethodRead, &wire.Read{Key: r.key, Group: r.group.ComputeID(), SizeLimit: sizeLimit, LastResort: isLastResort}))
}

// accept returns true if reply has the record.
func (r *readAttempt) accept(reply rpc.Reply) bool {
	switch reply.GetStatus() {
	case wire.StatusOK:
		// A header would share the receive buffer, which the cache keeps without counting it.
		if len(reply.Header) == 0 && record.ComputeKey(reply.Body) == r.key {
			r.data = reply.Body
			return true
		}
		reply.Kind, r.isListed = uint8(wire.StatusMalformed), true
	case wire.StatusTooLarge, wire.StatusNotVoting:
		r.withholders, r.isListed = append(r.withholders, reply.Peer), true
	case wire.StatusListed:
		r.isListed = true
	}
	r.service.recordReply(&r.attempt, reply)
	return false
}

// askGroup asks the best member, and one more whenever a hedge delay passes or a member lacks the record.
func (r *readAttempt) askGroup() bool {
	s, startedAt := r.service, r.service.Runtime.Now()
	r.group, r.fanout = r.view.Ring.FindGroup(r.key), s.Client.NewFanout(transport.ClassRead, requestTimeout)
	unasked, _ := s.rankMembers(r.view.GetMembers(r.group))
	hedgeDelay, sendCount, isLarge := s.hedgeDelay.getUpperBound(), 1, false
	for len(unasked) > 0 {
		for ; sendCount > 0 && len(unasked) > 0; sendCount, unasked = sendCount-1, unasked[1:] {
			var sizeLimit uint32
			if r.fanout.CountPending() > 0 && !isLarge {
				sizeLimit = smallRecordSize
			}
			r.send(unasked[0], sizeLimit, false)
		}
		if len(unasked) > 0 && !s.Client.IsConnected(unasked[0]) {
			hedgeDelay = max(hedgeDelay, minDialHedgeDelay)
		}
		reply, ok := r.fanout.ReceiveUnlessStalled(min(hedgeDelay, r.deadline.Sub(s.Runtime.Now())))
		if ok && reply.GetStatus() == wire.StatusTooLarge && !isLarge {
			// The first request is probably still in transfer, and a second one would only slow it down.
			unasked, isLarge, r.isListed = slices.Insert(unasked, 0, reply.Peer), true, true
			hedgeDelay = 8*hedgeDelay + largeHedgeDelay
			continue
		}
		switch sendCount = 1; {
		case !ok:
			hedgeDelay *= 2
		case r.accept(reply):
			if now := s.Runtime.Now(); len(r.data) <= smallRecordSize && !r.isBackground {
				s.hedgeDelay.add(reply.Elapsed)
				s.Governor.ObserveRead(qos.SourceNetwork, now, now.Sub(startedAt))
			}
			return true
		case reply.GetStatus() == wire.StatusAbsent && !isLarge:
			sendCount = len(unasked)
		}
	}
	return r.receiveRemaining(largeHedgeDelay + hedgeDelay)
}

// askLastResorts asks the members around the group, and then each member that withheld the record.
func (r *readAttempt) askLastResorts() bool {
	for _, member := range append(r.view.ListNearby(r.key, r.group), r.view.Self) {
		if !r.group.Contains(member.Position()) {
			r.send(member, smallRecordSize, true)
		}
	}
	if r.receiveRemaining(stragglerTimeout) {
		return true
	}
	for _, member := range slices.Clone(r.withholders) {
		if r.send(member, 0, true); r.receiveRemaining(stragglerTimeout) {
			return true
		}
	}
	return !r.isAbsent() && r.receiveRemaining(requestTimeout)
}

// receiveRemaining receives replies until none comes within timeout.
func (r *readAttempt) receiveRemaining(timeout time.Duration) bool {
	for {
		reply, ok := r.fanout.ReceiveUnlessStalled(min(timeout, r.deadline.Sub(r.service.Runtime.Now())))
		if !ok || r.accept(reply) {
			return ok
		}
	}
}

// readStore reads from the local store and reports the latency to the governor.
func (s *Service) readStore(key record.Key) ([]byte, error) {
	startedAt := s.Runtime.Now()
	data, err := s.Store.Get(key)
	if err == nil && len(data) <= smallRecordSize {
		now := s.Runtime.Now()
		s.Governor.ObserveRead(qos.SourceDisk, now, now.Sub(startedAt))
	}
	return data, err
}

func isCatchingUp(standing *membership.Standing, now sched.Instant, keys record.Range) bool {
	if standing.Responsibility.Covers(keys) {
		return !standing.MayVote(now, keys)
	}
	return !standing.HasLease(now) || standing.Ledger.IsCatchingUp()
}

// HandleRead answers wire.MethodRead.
func (s *Service) HandleRead(request *wire.Read) transport.Message {
	keys, standing, now := record.Span(request.Key), s.Membership.GetStanding(), s.Runtime.Now()
	if request.SizeLimit > 0 {
		if entries := s.Store.AppendEntries(nil, keys, 1); len(entries) > 0 && entries[0].Size > request.SizeLimit {
			return wire.StatusTooLarge.NewReply()
		}
	}
	if isCatchingUp(standing, now, keys) && !request.LastResort && s.Store.Has(request.Key) {
		return wire.StatusNotVoting.NewReply()
	}
	data, err := s.readStore(request.Key)
	if err == nil {
		return transport.Message{Kind: uint8(wire.StatusOK), Body: data}
	}
	if !errors.Is(err, store.ErrNotFound) || s.isUnfetchable(request.Key) {
		return wire.StatusListed.NewReply()
	}
	// The standing must hold before and after the lookup: a fetch may have completed the range, or a prune may have followed a view change.
	latest := s.Membership.GetStanding()
	switch _, isSameGroup := standing.MatchGroup(keys, request.Group); {
	case !isSameGroup || latest.View != standing.View:
		return wire.StatusViewMismatch.NewReply()
	case !standing.MayVoteAbsent(now, keys) || !latest.MayVoteAbsent(s.Runtime.Now(), keys) || s.Store.VerifyDirectory() != nil:
		return wire.StatusNotHeld.NewReply()
	}
	return wire.StatusAbsent.NewReply()
}
