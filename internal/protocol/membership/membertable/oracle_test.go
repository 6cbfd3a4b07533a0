package membertable

// This file has the table of release 216cdb68, which keeps every record as an object. It is the oracle of TestTableMatchesTheOracle.

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
)

type oracleTable struct {
	// Generation includes every record.
	Generation identity.Generation
	entries    map[placement.Position]*Entry
	positions  map[identity.PublicKey]placement.Position
	// sharedKeys has the positions of each key that has several.
	sharedKeys map[identity.PublicKey][]placement.Position
	// Members has the record of each entry, ascending by position.
	Members []*identity.Member
	// buckets has the entries other than tombstones, ascending by version.
	buckets [wire.BucketCount][]*Entry
	Digests [wire.BucketCount]wire.Version
	// tombstones and tombstoneByVersion index the same entries.
	tombstones         tombstoneIndex
	tombstoneByVersion map[wire.Version]*identity.Member
	superseded         supersededIndex
	// FirstDepartureAt is the earliest StoredAt that a tombstone has had in this process, or zero.
	FirstDepartureAt time.Time
	Retirement       *RetirementState
	// RevokedRecords has the last record of each revoked member from before its revocation, if one is known.
	RevokedRecords           map[placement.Position]*identity.Member
	HasUnsavedRevokedRecords bool
}

func newOracleTable(generation identity.Generation) oracleTable {
	return oracleTable{
		Generation: generation, Retirement: &RetirementState{},
		entries: map[placement.Position]*Entry{}, positions: map[identity.PublicKey]placement.Position{},
		sharedKeys: map[identity.PublicKey][]placement.Position{}, tombstoneByVersion: map[wire.Version]*identity.Member{},
		RevokedRecords: map[placement.Position]*identity.Member{},
	}
}

func (t *oracleTable) toggleVersion(changed *Entry) {
	if changed.Version == 0 {
		return
	}
	bucket := changed.Version % wire.BucketCount
	t.Digests[bucket] ^= changed.Version
	entries := t.buckets[bucket]
	if index := slices.Index(entries, changed); index >= 0 {
		t.buckets[bucket] = slices.Delete(entries, index, index+1)
	} else {
		index, _ = searchOracleVersion(entries, changed.Version)
		t.buckets[bucket] = slices.Insert(entries, index, changed)
	}
}

func (t *oracleTable) FindMember(position placement.Position) *identity.Member {
	if known := t.entries[position]; known != nil {
		return known.Member
	}
	return nil
}

func (t *oracleTable) FindVersion(version wire.Version) *identity.Member {
	bucket := t.buckets[version%wire.BucketCount]
	if index, found := searchOracleVersion(bucket, version); found {
		return bucket[index].Member
	}
	return t.tombstoneByVersion[version]
}

func (t *oracleTable) StoreMember(member *identity.Member, now sched.Instant, wallTime time.Time) bool {
	if !t.Generation.Includes(member.Incarnation) {
		return false
	}
	position, stored := member.Position(), &Entry{Member: member, Contact: Contact{LastHeardAt: now}}
	if known := t.entries[position]; known != nil {
		if member.State == identity.StateRevoked {
			t.KeepRevokedRecord(known.Member)
		} else if known.Member.State == identity.StateRevoked { // The network file is loaded before the saved table.
			t.KeepRevokedRecord(member)
		}
		if identity.CompareMembers(member, known.Member) <= 0 {
			return false
		}
		stored.ProcessID = known.ProcessID
		t.toggleVersion(known)
		t.superseded.addEntry(known)
		delete(t.tombstoneByVersion, computeOracleTombstoneVersion(known.Member))
		defer t.indexKey(known.Member.Certificate.PublicKey, position)
	}
	if member.GetState() != identity.StateDeparted {
		stored.Version = computeOracleRecordID(member)
	} else {
		t.tombstoneByVersion[computeOracleTombstoneVersion(member)] = member
	}
	t.tombstones.setMember(member)
	t.toggleVersion(stored)
	t.entries[position] = stored
	t.SetStoredAt(position, wallTime)
	t.indexKey(member.Certificate.PublicKey, position)
	if index, found := SearchMembers(t.Members, position); found {
		t.Members[index] = member
	} else {
		t.Members = slices.Insert(t.Members, index, member)
	}
	return true
}

func (t *oracleTable) SetStoredAt(position placement.Position, storedAt time.Time) {
	known := t.entries[position]
	known.StoredAt = storedAt
	if known.Version == 0 && (t.FirstDepartureAt.IsZero() || storedAt.Before(t.FirstDepartureAt)) {
		t.FirstDepartureAt = storedAt
	}
}

func (t *oracleTable) IsKeyRevoked(publicKey identity.PublicKey) bool {
	position, found := t.positions[publicKey]
	return found && t.FindMember(position).State == identity.StateRevoked
}

func (t *oracleTable) KeepRevokedRecord(member *identity.Member) {
	kept := *member
	kept.Evictions = nil
	known := t.RevokedRecords[kept.Position()]
	if kept.State != identity.StateRevoked && (known == nil || identity.CompareMembers(&kept, known) > 0) {
		t.RevokedRecords[kept.Position()], t.HasUnsavedRevokedRecords = &kept, true
	}
}

func (t *oracleTable) ListAbsentSuccessors(position placement.Position) (absent []*identity.Member) {
	index, _ := SearchMembers(t.Members, position)
	for offset := 1; offset < len(t.Members); offset++ {
		member := t.Members[(index+offset)%len(t.Members)]
		if member.IsPresent() {
			break
		}
		absent = append(absent, member)
	}
	return absent
}

func computeOracleRecordID(member *identity.Member) wire.Version {
	digest := sha256.Sum256(member.Signature[:])
	return wire.Version(binary.BigEndian.Uint64(digest[:]) + uint64(min(len(member.Evictions), 1)) + uint64(member.GetHandOverStage()))
}

func (t *oracleTable) indexKey(key identity.PublicKey, position placement.Position) {
	candidates := append(t.sharedKeys[key], position)
	if indexed, found := t.positions[key]; found {
		candidates = append(candidates, indexed)
	}
	slices.SortFunc(candidates, placement.Position.Compare)
	candidates = slices.DeleteFunc(slices.Compact(candidates), func(candidate placement.Position) bool {
		member := t.FindMember(candidate)
		return member == nil || member.Certificate.PublicKey != key
	})
	delete(t.positions, key)
	if delete(t.sharedKeys, key); len(candidates) > 1 {
		t.sharedKeys[key] = candidates
	}
	for _, isPreferred := range []func(*identity.Member) bool{
		func(member *identity.Member) bool { return member.State == identity.StateRevoked },
		(*identity.Member).IsPresent,
		func(*identity.Member) bool { return true },
	} {
		if index := slices.IndexFunc(candidates, func(candidate placement.Position) bool { return isPreferred(t.FindMember(candidate)) }); index >= 0 {
			t.positions[key] = candidates[index]
			return
		}
	}
}

func (t *oracleTable) FindOtherPosition(publicKey identity.PublicKey, own placement.Position) *identity.Member {
	for _, position := range t.sharedKeys[publicKey] {
		if member := t.FindMember(position); position != own && member.IsPresent() {
			return member
		}
	}
	return nil
}

func (t *oracleTable) ListRevocations(publicKey identity.PublicKey) (revocations []*identity.Member) {
	positions := t.sharedKeys[publicKey]
	if position, found := t.positions[publicKey]; found && positions == nil {
		positions = []placement.Position{position}
	}
	for _, position := range positions {
		if member := t.FindMember(position); member.State == identity.StateRevoked {
			revocations = append(revocations, member)
		}
	}
	return revocations
}

func (t *oracleTable) FindSender(publicKey identity.PublicKey) *identity.Member {
	if position, found := t.positions[publicKey]; found && t.entries[position].Member.State != identity.StateRevoked {
		return t.entries[position].Member
	}
	return nil
}

func computePositionPrefix(position placement.Position) wire.Version {
	digest := sha256.Sum256(position[:])
	return wire.Version(crc32.ChecksumIEEE(position[:]))<<32 | wire.Version(binary.BigEndian.Uint16(digest[:]))<<endBitCount
}

func computeOracleTombstoneVersion(member *identity.Member) wire.Version {
	const eraStride = 0x9e37 // Each era starts its incarnations at another value.
	end := uint16(member.Incarnation+member.Incarnation/identity.EraLength*eraStride) << 1
	if member.State == identity.StateDeparted {
		end++
	}
	return computePositionPrefix(member.Position()) | wire.Version(end)
}

func (x *tombstoneIndex) setMember(member *identity.Member) {
	if member.GetState() == identity.StateDeparted {
		x.setVersion(computeOracleTombstoneVersion(member))
	} else {
		x.removePosition(computePositionPrefix(member.Position()))
	}
}

func (t *oracleTable) CompareMembers(request *wire.CompareMembers) (reply wire.CompareMembersReply) {
	for bucket, digest := range t.Digests {
		if digest == request.Digests[bucket] {
			continue
		}
		reply.Buckets = append(reply.Buckets, uint8(bucket))
		for _, known := range t.buckets[bucket] {
			reply.Versions = append(reply.Versions, known.Version)
		}
	}
	return reply
}

func computeOracleVersion(member *identity.Member) wire.Version {
	switch {
	case member == nil:
		return 0
	case member.GetState() == identity.StateDeparted:
		return computeOracleTombstoneVersion(member)
	}
	return computeOracleRecordID(member)
}

func (t *oracleTable) Export() *retirement.Table {
	exported := &retirement.Table{Generation: t.Generation, Latest: &t.Retirement.Snapshot}
	for _, member := range t.Members {
		if member.IsPresent() {
			exported.Present = append(exported.Present, GetTenure(member))
		} else if member.State != identity.StateRevoked {
			tombstone := retirement.Tombstone{Tenure: GetTenure(member), StoredAt: t.entries[member.Position()].StoredAt}
			exported.Tombstones = append(exported.Tombstones, tombstone)
		}
	}
	return exported
}

// removeTombstone is the body of RemoveRetiredTombstones.
func (t *oracleTable) removeTombstone(member *identity.Member) {
	position, version := member.Position(), computeOracleTombstoneVersion(member)
	delete(t.entries, position)
	delete(t.tombstoneByVersion, version)
	t.tombstones.removePosition(version)
	t.indexKey(member.Certificate.PublicKey, position)
	t.Members = slices.DeleteFunc(t.Members, func(other *identity.Member) bool { return other == member })
}

func searchOracleVersion(bucket []*Entry, version wire.Version) (int, bool) {
	return slices.BinarySearchFunc(bucket, version, func(known *Entry, version wire.Version) int { return cmp.Compare(known.Version, version) })
}
