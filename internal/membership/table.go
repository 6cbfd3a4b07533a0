package membership

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// entry is the table's row for one position.
type entry struct {
	member *identity.Member
	// version is zero for a tombstone. Digests leave tombstones out, so that nodes may expire them at different times.
	// A tombstone is sent in reply to any record that it supersedes.
	version wire.Version
	// lastHeardAt is when this node last had a heartbeat from the member, or learned this record.
	lastHeardAt sched.Instant
	storedAt    time.Time
	// hasLeft reports that this incarnation has finished a leave.
	hasLeft bool
	// evictionReporters are the peers that have reported an eviction of the member that this node could not verify.
	evictionReporters []identity.PublicKey
}

func searchVersion(bucket []*entry, version wire.Version) (int, bool) {
	return slices.BinarySearchFunc(bucket, version, func(known *entry, version wire.Version) int { return cmp.Compare(known.version, version) })
}

// toggleVersion adds changed to its bucket and digest, or removes it if it is there. The caller holds mutex.
func (s *Service) toggleVersion(changed *entry) {
	if changed.version == 0 {
		return
	}
	bucket := changed.version % wire.BucketCount
	s.digests[bucket] ^= changed.version
	entries := s.buckets[bucket]
	if index := slices.Index(entries, changed); index >= 0 {
		s.buckets[bucket] = slices.Delete(entries, index, index+1)
	} else {
		index, _ = searchVersion(entries, changed.version)
		s.buckets[bucket] = slices.Insert(entries, index, changed)
	}
}

// origin tells merge how far to trust records and whether to spread them.
type origin int

const (
	originPushed origin = iota // gossip from a peer
	originPulled               // the reply to a request of this node
	originLocal                // an eviction that this node collected, or an operator's revocation
)

// compareMembers orders two records of one position. The greater one supersedes the other.
func compareMembers(a, b *identity.Member) int {
	return cmp.Or(
		cmp.Compare(a.Incarnation, b.Incarnation),
		cmp.Compare(min(len(a.Evictions), 1), min(len(b.Evictions), 1)),
		cmp.Compare(a.Sequence, b.Sequence),
		bytes.Compare(a.Signature[:], b.Signature[:]),
	)
}

// storeMember stores member if it supersedes the known record, and reports whether it did. The caller holds mutex.
func (s *Service) storeMember(member *identity.Member) bool {
	position, hasLeft, wasActive := member.Position(), false, false
	if known := s.entries[position]; known != nil {
		// A node that missed the end of a leave has the member evicted, although it holds no record any more.
		hasLeft = known.hasLeft && !member.IsPresent() && known.member.Incarnation == member.Incarnation
		wasActive = known.member.GetState() == identity.StateActive
		if compareMembers(member, known.member) <= 0 {
			return false
		}
		s.toggleVersion(known)
		delete(s.positions, known.member.Certificate.PublicKey)
	}
	stored := &entry{member: member, lastHeardAt: s.runtime.Now(), storedAt: s.runtime.WallTime()}
	if member.GetState() != identity.StateDeparted {
		digest := sha256.Sum256(member.Signature[:])
		stored.version = wire.Version(binary.BigEndian.Uint64(digest[:]))
	}
	s.toggleVersion(stored)
	s.entries[position], s.positions[member.Certificate.PublicKey] = stored, position
	if index, found := searchMembers(s.members, position); found {
		s.members[index] = member
	} else {
		s.members = slices.Insert(s.members, index, member)
	}
	if stored.hasLeft = hasLeft || member.State == identity.StateDeparted; !stored.hasLeft {
		s.noteDeparture(member)
	}
	if standing := s.GetStanding(); standing != nil && standing.IsActivationUnconfirmed && !wasActive && member.GetState() == identity.StateActive &&
		!slices.Contains(s.laterActivations, position) {
		s.laterActivations = append(s.laterActivations, position)
	}
	s.unsaved = append(s.unsaved, member)
	s.changeCount++
	return true
}

// merge stores the valid records that supersede known ones. It returns the known records that supersede any of members,
// and the first reason for a rejection. replier is the peer that returned members, or nil unless they were pulled.
func (s *Service) merge(members []identity.Member, from origin, replier *identity.Member) (newer []identity.Member, firstErr error) {
	var accepted []*identity.Member
	for _, member := range members {
		known, order := s.FindMember(member.Position()), 1
		if known == nil {
			known = s.archive.findTombstone(member.Position())
		}
		if known != nil {
			order = compareMembers(&member, known)
		}
		if order < 0 {
			newer = append(newer, *known)
		}
		if order <= 0 {
			continue
		}
		err := member.VerifyUpdate(s.network.Authority, known)
		if err == nil && member.Position() == s.position && member.Certificate.PublicKey != s.key.Public() {
			err = fmt.Errorf("position %s was also issued to public key %s", s.position, member.Certificate.PublicKey)
		}
		if err == nil && len(member.Evictions) > 0 {
			if err = s.checkEviction(&member, known); err != nil && replier != nil && s.corroborateEviction(member.Position(), replier) {
				err = nil
			}
		}
		if err == nil {
			accepted = append(accepted, &member)
		} else if firstErr == nil {
			firstErr = err
			s.logger.Debug("rejected a member record", "error", err)
		}
	}
	if len(accepted) > 0 {
		s.storeMembers(accepted, from)
	}
	return newer, firstErr
}

func (s *Service) storeMembers(members []*identity.Member, from origin) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isChanged, isUrgent := false, from == originLocal
	for _, member := range members {
		if !s.storeMember(member) {
			continue
		}
		isChanged, isUrgent = true, isUrgent || s.GetStanding().isInNeighborhood(member)
		switch {
		case member.Position() == s.position:
			// The node was evicted or has an old disk. Neither its lease nor its comparisons apply to the adopted record.
			s.repairSelf()
			s.updateStanding(func(standing *Standing) {
				standing.LeaseExpiry = 0
				standing.Ledger.RestartCatchUp()
				standing.Ledger.DistrustDisk(record.RangeSet{record.FullRange})
			})
			s.heartbeatSignal.Notify()
		case from == originLocal:
			s.announcements = append(s.announcements, member)
		case from == originPushed || len(members) <= gossipFanout: // A few pulled records are news that overtook its gossip.
			s.outbox = append(s.outbox, member)
		}
	}
	if !isChanged {
		return
	}
	if isUrgent {
		s.gossipSignal.Notify()
		s.publishView()
	} else {
		s.relaySignal.Notify()
		s.deferView()
	}
}

// ApplyRevocations verifies, stores and spreads revocations.
func (s *Service) ApplyRevocations(revocations []identity.Member) error {
	for index := range revocations {
		if state := revocations[index].State; state != identity.StateRevoked {
			return fmt.Errorf("record at index %d has state %.32q, expected %q", index, state, identity.StateRevoked)
		}
	}
	_, err := s.merge(revocations, originLocal, nil)
	s.requestSave()
	return err
}
