package memberbase

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// Builder encodes a base. It keeps no reference to the records that it is given.
type Builder struct {
	ringCount                                        int
	holders                                          []placement.Holder
	rows, records                                    []byte
	byRecordVersion, byTombstoneVersion, byPublicKey []lookupEntry
}

type lookupEntry struct {
	key  uint64
	slot uint32
}

// NewBuilder returns an empty builder. ringCount must pass placement.CheckRingCount.
func NewBuilder(ringCount int) *Builder { return &Builder{ringCount: ringCount} }

// EncodeFounders returns the base of a network's founders, which may be in any order. Their positions must be distinct.
func EncodeFounders(ringCount int, founders []identity.Member) ([]byte, error) {
	sorted, builder := make([]*identity.Member, len(founders)), NewBuilder(ringCount)
	for index := range founders {
		sorted[index] = &founders[index]
	}
	slices.SortFunc(sorted, func(a, b *identity.Member) int { return a.Position().Compare(b.Position()) })
	for _, founder := range sorted {
		if err := builder.AddMember(founder, 0); err != nil {
			return nil, err
		}
	}
	return builder.Encode(), nil
}

// AddMember adds member, whose position must exceed those of the earlier ones. After an error the builder is unchanged.
func (b *Builder) AddMember(member *identity.Member, storedAtUnix int64) error {
	slot, stateCode := len(b.holders), slices.Index(states[:], member.State)
	if slot > 0 && b.holders[slot-1].Position.Compare(member.Position()) >= 0 {
		return fmt.Errorf("member base: position %s follows %s, expected distinct positions in ascending order", member.Position(), b.holders[slot-1].Position)
	} else if stateCode < 0 {
		return fmt.Errorf("member base: position %s has unknown state %.32q", member.Position(), member.State)
	}
	var row [rowSize]byte
	stored := *member
	if b.ringCount > 1 && member.Certificate.RingPrefixes.GetRingCount() == b.ringCount {
		stored.Certificate.RingPrefixes, row[flagsOffset] = "", flagPrefixesInIndex
	}
	encoded := codec.Encode(&stored)
	if len(b.records)+len(encoded) > math.MaxUint32 {
		return fmt.Errorf("member base: the first %d records exceed %d bytes", slot+1, math.MaxUint32)
	}
	if len(member.Evictions) > 0 {
		row[flagsOffset] |= flagEvicted
	}
	if member.IsHiddenFromRevoked() {
		row[flagsOffset] |= flagHiddenFromRevoked
	}
	version := ComputeVersion(member)
	b.holders, b.records, row[stateOffset] = append(b.holders, member.Certificate.ToHolder()), append(b.records, encoded...), byte(stateCode)
	binary.LittleEndian.PutUint64(row[incarnationOffset:], member.Incarnation)
	binary.LittleEndian.PutUint64(row[sequenceOffset:], member.Sequence)
	binary.LittleEndian.PutUint64(row[versionOffset:], version)
	binary.LittleEndian.PutUint64(row[storedAtOffset:], uint64(storedAtUnix))
	binary.LittleEndian.PutUint32(row[recordEndOffset:], uint32(len(b.records)))
	b.rows = append(b.rows, row[:]...)
	if member.GetState() == identity.StateDeparted {
		b.byTombstoneVersion = append(b.byTombstoneVersion, lookupEntry{version, uint32(slot)})
	} else {
		b.byRecordVersion = append(b.byRecordVersion, lookupEntry{toBucketKey(version), uint32(slot)})
	}
	b.byPublicKey = append(b.byPublicKey, lookupEntry{toPublicKeyPrefix(member.Certificate.PublicKey), uint32(slot)})
	return nil
}

// Encode returns the content of the base with the members that were added.
func (b *Builder) Encode() []byte {
	count := len(b.holders)
	content := make([]byte, 0, len(magic)+placement.BoundFlatIndexSize(b.ringCount, count)+len(b.rows)+countSize+2*count*lookupEntrySize+len(b.records))
	content = append(placement.AppendFlatIndex(append(content, magic...), b.ringCount, b.holders), b.rows...)
	content = binary.LittleEndian.AppendUint32(content, uint32(len(b.byTombstoneVersion)))
	for _, entries := range [][]lookupEntry{b.byRecordVersion, b.byTombstoneVersion, b.byPublicKey} {
		slices.SortFunc(entries, func(a, b lookupEntry) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.slot, b.slot)) })
		for _, entry := range entries {
			content = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(content, entry.key), entry.slot)
		}
	}
	return append(content, b.records...)
}
