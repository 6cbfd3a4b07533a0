package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// FindNearestHolder returns the member of the group of key that a read or a forwarded write would try first, or nil.
func (s *Reader) FindNearestHolder(key record.Key) *identity.Member {
	view := s.Membership.GetLocalState().View
	if members, _ := s.RankMembers(view.GetMembers(view.Ring.FindGroup(key))); len(members) > 0 {
		return members[0]
	}
	return nil
}

// sortByPendingParts puts first the connected peers that owe this node the fewest parts. A ping overtakes queued parts,
// so the round trip does not show which holder's uplink has the longest queue.
func (s *peerClient) sortByPendingParts(peers []*identity.Member) {
	counts := make(map[*identity.Member]int, len(peers))
	for _, peer := range peers {
		if counts[peer] = s.Client.GetHealth(peer).PendingPartCount; !s.Client.IsConnected(peer) {
			counts[peer] += minDialPartCount
		}
	}
	slices.SortStableFunc(peers, func(a, b *identity.Member) int { return counts[a] - counts[b] })
}

// RankMembers sorts members by expected latency, with a random factor that spreads the load among similar ones.
func (s *peerClient) RankMembers(members []*identity.Member) (ranked []*identity.Member, connectedCount int) {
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
		if health.IsStalled || health.IsSuspect {
			score += time.Hour
		} else if health.IsLate {
			score += time.Minute
		}
		if s.Client.IsConnected(member) {
			connectedCount++
		} else {
			score = DialRoundTripCount*score + minDialHedgeDelay
		}
		scored = append(scored, scoredMember{member, score})
	}
	slices.SortStableFunc(scored, func(a, b scoredMember) int { return cmp.Compare(a.score, b.score) })
	for index := range scored {
		members[index] = scored[index].member
	}
	return members, connectedCount
}

// estimateDialTime returns the round trips of the TCP and TLS handshakes with member, or zero if it is connected.
func (s *peerClient) estimateDialTime(member *identity.Member) time.Duration {
	if s.Client.IsConnected(member) {
		return 0
	}
	return 2 * s.Client.GetBaseRoundTrip()
}
