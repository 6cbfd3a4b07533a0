package membership

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// Silent members may be running behind a partition. They can have grants only from each other, and from the evicted and revoked members
// that they still regard as active. Their panels count those, and so can show that a silent member holds no lease.

// maxSilentCount silent members are the most of which any can be short of a lease with the grants of all others.
var maxSilentCount = quorum.OverOneThird(quorum.PanelSize)

// missedRemovalsByGrantee has an entry for each grantee that has sent a heartbeat with this node's table and tombstones.
type missedRemovalsByGrantee map[placement.Position]lease.MissedRemovals

// addMember counts member, which supersedes previous in the table. previous is nil for an unknown member.
// It reports whether member counts as an eviction.
func (m missedRemovalsByGrantee) addMember(member, previous *identity.Member) (isEviction bool) {
	mayHaveBeenActive := previous == nil || previous.IsPresent()
	isEviction = len(member.Evictions) > 0 && (mayHaveBeenActive || previous.Incarnation < member.Incarnation)
	for position, missed := range m {
		if member.State == identity.StateRevoked && mayHaveBeenActive {
			missed.RevokedCount = min(missed.RevokedCount, math.MaxUint8-1) + 1
		} else if isEviction {
			missed.EvictedCount = min(missed.EvictedCount, math.MaxUint8-1) + 1
		}
		m[position] = missed
	}
	return isEviction
}

// resetCounts records that the grantee at position has every removal, and reports whether that is new.
func (m missedRemovalsByGrantee) resetCounts(position placement.Position) (isChanged bool) {
	missed, found := m[position]
	m[position] = lease.MissedRemovals{}
	return !found || missed != m[position]
}

// savedMissedRemovals applies to a table whose revocations have RevocationDigest. The network file can add others at a start.
type savedMissedRemovals struct {
	_                struct{} `cbor:",toarray"`
	RevocationDigest wire.Version
	Grantees         []savedGranteeRemovals
}

type savedGranteeRemovals struct {
	_        struct{} `cbor:",toarray"`
	Position placement.Position
	Missed   lease.MissedRemovals
}

func (m missedRemovalsByGrantee) exportCounts(revocationDigest wire.Version) savedMissedRemovals {
	saved := savedMissedRemovals{RevocationDigest: revocationDigest}
	for _, position := range slices.SortedFunc(maps.Keys(m), placement.Position.Compare) {
		saved.Grantees = append(saved.Grantees, savedGranteeRemovals{Position: position, Missed: m[position]})
	}
	return saved
}

func (m missedRemovalsByGrantee) restoreCounts(saved savedMissedRemovals, revocationDigest wire.Version) {
	if saved.RevocationDigest != revocationDigest {
		return
	}
	for _, grantee := range saved.Grantees {
		m[grantee.Position] = grantee.Missed
	}
}

// computeFullDigest covers every record and every tombstone.
func (t *table) computeFullDigest() wire.Version { return t.computeDigest() ^ t.tombstones.digest }

func (s *Service) computeFullDigest() wire.Version {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.table.computeFullDigest()
}

func (v *View) computeActiveDigest() wire.Version {
	hash := sha256.New()
	for _, member := range v.members {
		if member.State == identity.StateActive {
			hash.Write(member.Certificate.Position[:])
		}
	}
	return wire.Version(binary.BigEndian.Uint64(hash.Sum(nil)))
}

// listWithoutLease returns those of silent that hold no lease, according to more members of their panels than may be dishonest.
// silent must have every active member of view that has not answered.
func (s *Service) listWithoutLease(view *View, silent []*identity.Member) []*identity.Member {
	if len(silent) > maxSilentCount {
		return nil
	}
	request := wire.ExcludeLeases{ActiveDigest: view.computeActiveDigest()}
	var grantors []*identity.Member
	for _, member := range silent {
		request.Silent, grantors = append(request.Silent, member.Position()), appendDistinct(grantors, view.findPanel(member.Position(), 1)...)
	}
	fanout, replyCounts := s.client.NewFanout(transport.ClassControl, controlTimeout), map[*identity.Member]int{}
	s.sendToAll(fanout, slices.DeleteFunc(grantors, func(member *identity.Member) bool { return slices.Contains(silent, member) }), wire.Encode(wire.MethodExcludeLeases, &request))
	for reply, ok := fanout.ReceiveUnlessStalled(controlTimeout); ok; reply, ok = fanout.ReceiveUnlessStalled(controlTimeout) {
		positions, _ := rpc.Decode[[]placement.Position](reply)
		for _, member := range silent {
			if positions != nil && slices.Contains(*positions, member.Position()) {
				replyCounts[member]++
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(silent), func(member *identity.Member) bool { return replyCounts[member] < quorum.Intersecting })
}

// handleExcludeLeases answers wire.MethodExcludeLeases.
func (s *Service) handleExcludeLeases(request *wire.ExcludeLeases) transport.Message {
	view := s.GetStanding().View
	isSurveyed := quorum.GroupSize <= view.ActiveCount && view.ActiveCount <= maxSurveyedCount
	if len(request.Silent) > maxSilentCount || len(request.Silent) > 0 && !isSurveyed || view.computeActiveDigest() != request.ActiveDigest {
		return wire.StatusViewMismatch.NewReply()
	}
	if len(request.Silent) == 0 && s.isDiskFailed() { // A restart would restore an earlier view.
		return wire.StatusDiskFailed.NewReply()
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	withoutLease := slices.DeleteFunc(slices.Clone(request.Silent), func(position placement.Position) bool {
		missed, found := s.leases.missedRemovals[position]
		grantee := s.leases.grantor.FindGrantee(position)
		return !found || grantee == nil || !missed.ExcludesLease(int(grantee.PanelSize), len(request.Silent)-1)
	})
	return wire.Encode(wire.StatusOK, &withoutLease)
}
