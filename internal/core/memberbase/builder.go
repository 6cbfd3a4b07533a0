package memberbase

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// Builder encodes a base. It keeps no reference to the records that it is given.
type Builder struct {
	ringCount int
	holders   []placement.Holder
	rows      []byte
	// buffer has the records from headSize on. The sections before them are written to its start if they fit.
	buffer                                           []byte
	headSize                                         int
	byRecordVersion, byTombstoneVersion, byPublicKey []lookupEntry
	// source is the argument of NewSuccessorBuilder.
	source *Base
}

type lookupEntry struct {
	key  uint64
	slot uint32
}

// NewBuilder returns an empty builder. ringCount must pass placement.CheckRingCount.
func NewBuilder(ringCount int) *Builder { return &Builder{ringCount: ringCount} }

// usualRecordSize is about that of a record with a few addresses and votes.
const usualRecordSize = 1 << 10

// NewSuccessorBuilder returns an empty builder that has the memory for the records of source and addedCount others.
func NewSuccessorBuilder(source *Base, addedCount int) *Builder {
	count, b := source.Len()+addedCount, NewBuilder(source.index.GetRingCount())
	b.holders, b.rows, b.headSize = make([]placement.Holder, 0, count), make([]byte, 0, count*rowSize), boundHeadSize(b.ringCount, count)
	b.buffer = make([]byte, b.headSize, b.headSize+len(source.records)+addedCount*usualRecordSize)
	b.source = source
	return b
}

// boundHeadSize returns the most bytes that the sections before the records take.
func boundHeadSize(ringCount, count int) int {
	return len(magic) + placement.BoundFlatIndexSize(ringCount, count) + countSize + count*(rowSize+2*lookupEntrySize)
}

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
	stateCode := slices.Index(states[:], member.State)
	if stateCode < 0 {
		return fmt.Errorf("member base: position %s has unknown state %.32q", member.Position(), member.State)
	}
	row, stored := [rowSize]byte{stateOffset: byte(stateCode)}, *member
	if b.ringCount > 1 && member.Certificate.RingPrefixes.GetRingCount() == b.ringCount {
		stored.Certificate.RingPrefixes, row[flagsOffset] = "", flagPrefixesInIndex
	}
	if len(member.Evictions) > 0 {
		row[flagsOffset] |= flagEvicted
	}
	if member.IsHiddenFromRevoked() {
		row[flagsOffset] |= flagHiddenFromRevoked
	}
	binary.LittleEndian.PutUint64(row[incarnationOffset:], member.Incarnation)
	binary.LittleEndian.PutUint64(row[sequenceOffset:], member.Sequence)
	binary.LittleEndian.PutUint64(row[versionOffset:], ComputeVersion(member))
	binary.LittleEndian.PutUint64(row[storedAtOffset:], uint64(storedAtUnix))
	return b.addRow(member.Certificate.ToHolder(), row, codec.Encode(&stored), toPublicKeyPrefix(member.Certificate.PublicKey))
}

// CopyMember is AddMember for the record at slot of the argument of NewSuccessorBuilder. It decodes nothing.
func (b *Builder) CopyMember(slot int) error {
	defer runtime.KeepAlive(b.source)
	start, end := b.source.locateRecord(slot)
	holder := placement.Holder{Position: b.source.index.GetPosition(slot), Prefixes: b.source.index.GetPrefixes(slot)}
	return b.addRow(holder, *b.source.getRow(slot), b.source.records[start:end], toPublicKeyPrefix(b.source.GetPublicKey(slot)))
}

// addRow sets the end of the record in row.
func (b *Builder) addRow(holder placement.Holder, row [rowSize]byte, encoded []byte, publicKeyPrefix uint64) error {
	slot, recordEnd := len(b.holders), len(b.buffer)-b.headSize+len(encoded)
	if slot > 0 && b.holders[slot-1].Position.Compare(holder.Position) >= 0 {
		return fmt.Errorf("member base: position %s follows %s, expected distinct positions in ascending order", holder.Position, b.holders[slot-1].Position)
	} else if recordEnd > math.MaxUint32 {
		return fmt.Errorf("member base: the first %d records exceed %d bytes", slot+1, math.MaxUint32)
	}
	binary.LittleEndian.PutUint32(row[recordEndOffset:], uint32(recordEnd))
	b.holders, b.rows, b.buffer = append(b.holders, holder), append(b.rows, row[:]...), append(b.buffer, encoded...)
	if version := binary.LittleEndian.Uint64(row[versionOffset:]); row[flagsOffset]&flagEvicted != 0 || states[row[stateOffset]] == identity.StateDeparted {
		b.byTombstoneVersion = append(b.byTombstoneVersion, lookupEntry{version, uint32(slot)})
	} else {
		b.byRecordVersion = append(b.byRecordVersion, lookupEntry{toBucketKey(version), uint32(slot)})
	}
	b.byPublicKey = append(b.byPublicKey, lookupEntry{publicKeyPrefix, uint32(slot)})
	return nil
}

// Encode returns the content of the base with the members that were added. The builder must not be used afterwards.
func (b *Builder) Encode() []byte {
	content, records := b.buffer[:0], b.buffer[b.headSize:]
	if headSize := boundHeadSize(b.ringCount, len(b.holders)); headSize > b.headSize {
		content = make([]byte, 0, headSize+len(records))
	}
	content = append(placement.AppendFlatIndex(append(content, magic...), b.ringCount, b.holders), b.rows...)
	content = binary.LittleEndian.AppendUint32(content, uint32(len(b.byTombstoneVersion)))
	for _, entries := range [][]lookupEntry{b.byRecordVersion, b.byTombstoneVersion, b.byPublicKey} {
		slices.SortFunc(entries, func(a, b lookupEntry) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.slot, b.slot)) })
		for _, entry := range entries {
			content = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(content, entry.key), entry.slot)
		}
	}
	return append(content, records...)
}
