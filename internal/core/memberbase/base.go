// Package memberbase has the format of a base: an immutable set of member records with their ring index, which is read in place.
// It performs no I/O, and verifies no signature.
//
// Invariants:
//   - A base is a function of its ring count, its records and their times, so the nodes of a machine can share that of the founders.
//   - A base opens only with its SHA-256, so it has the bytes that Builder has written for whoever vouches for that hash.
//   - No result refers to the bytes of the base, except a placement.FlatIndex, which keeps their owner reachable.
//
// The format has these sections. Integers are little-endian, and a slot is a member's rank by position.
//
//	magic     "fenwick base v1\n"
//	index     a placement.FlatIndex
//	rows      for each slot: incarnation (8), sequence (8), version (8), Unix time (8), end of its record (4), state (1), flags (1)
//	lookups   the tombstone count (4), then key (8) and slot (4), ascending, for: the other records by their version rotated
//	          right by 7 bits, the tombstones by their version, and all records by the first 8 bytes of their public key
//	records   each in CBOR, without the ring prefixes that the index has
package memberbase

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"math/bits"
	"runtime"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/uniformsearch"
)

const magic = "fenwick base v1\n"

// The offsets of the fields of a row.
const (
	incarnationOffset = 0
	sequenceOffset    = 8
	versionOffset     = 16
	storedAtOffset    = 24
	recordEndOffset   = 32
	stateOffset       = 36
	flagsOffset       = 37
	rowSize           = 38

	// publicKeyOffset is within a record, after the CBOR heads of the record, its certificate and the key.
	publicKeyOffset = 4

	countSize       = 4
	lookupEntrySize = 12
)

// The flags of a row.
const (
	flagEvicted = 1 << iota
	flagHiddenFromRevoked
	flagPrefixesInIndex
)

// states has the state of each code in a row.
var states = [...]identity.State{identity.StateJoining, identity.StateActive, identity.StateLeaving, identity.StateDeparted, identity.StateRevoked}

// Hash is the SHA-256 of a base. Its text form is hexadecimal.
type Hash [sha256.Size]byte

// ComputeHash returns the hash of the base with content.
func ComputeHash(content []byte) Hash { return sha256.Sum256(content) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return record.DecodeHex("base hash", h[:], text) }

// Base is an open base. It is safe for concurrent use.
type Base struct {
	hash Hash
	// index keeps the owner of content reachable. Every method that reads content ends with runtime.KeepAlive.
	index                                            *placement.FlatIndex
	content, rows, records                           []byte
	byRecordVersion, byTombstoneVersion, byPublicKey lookupTable
}

// Open returns the base with content, whose hash must be expected. It decodes no record.
// content must stay unchanged while owner, which may be nil, is reachable.
func Open(content []byte, expected Hash, owner any) (*Base, error) {
	defer runtime.KeepAlive(owner)
	if actual := ComputeHash(content); actual != expected {
		return nil, fmt.Errorf("member base of %d bytes has SHA-256 %s, expected %s", len(content), actual, expected)
	}
	remainder, hasMagic := bytes.CutPrefix(content, []byte(magic))
	if !hasMagic {
		return nil, fmt.Errorf("member base does not start with %q", magic)
	}
	index, remainder, err := placement.OpenFlatIndex(remainder, owner)
	if err != nil {
		return nil, fmt.Errorf("member base: %w", err)
	}
	b, count := &Base{hash: expected, index: index, content: content}, index.Len()
	if len(remainder) < countSize+count*(rowSize+2*lookupEntrySize) {
		return nil, fmt.Errorf("member base of %d records is truncated", count)
	}
	takeBytes := func(size int) (taken []byte) {
		taken, remainder = remainder[:size], remainder[size:]
		return taken
	}
	b.rows = takeBytes(count * rowSize)
	tombstoneCount := min(int(binary.LittleEndian.Uint32(takeBytes(countSize))), count)
	b.byRecordVersion, b.byTombstoneVersion = takeBytes((count-tombstoneCount)*lookupEntrySize), takeBytes(tombstoneCount*lookupEntrySize)
	b.byPublicKey = takeBytes(count * lookupEntrySize)
	b.records = remainder
	if !b.isWithinBounds() {
		return nil, errors.New("member base has an offset, a slot or a state that is out of range")
	}
	return b, nil
}

func (b *Base) isWithinBounds() bool {
	for slot := range b.Len() {
		if start, end := b.locateRecord(slot); start+publicKeyOffset+len(identity.PublicKey{}) > end || end > len(b.records) || int(b.getRow(slot)[stateOffset]) >= len(states) {
			return false
		}
	}
	for _, table := range []lookupTable{b.byRecordVersion, b.byTombstoneVersion, b.byPublicKey} {
		for index := range table.countEntries() {
			if table.getSlot(index) >= b.Len() {
				return false
			}
		}
	}
	return true
}

// NewEmpty returns the base without records of a network with ringCount rings.
func NewEmpty(ringCount int) *Base {
	content := NewBuilder(ringCount).Encode()
	base, err := Open(content, ComputeHash(content), nil)
	if err != nil {
		panic(err) // Only a ringCount that fails placement.CheckRingCount causes this.
	}
	return base
}

// GetHash returns the hash with which b was opened.
func (b *Base) GetHash() Hash { return b.hash }

// CopyContent returns the bytes with which b was opened.
func (b *Base) CopyContent() []byte {
	defer runtime.KeepAlive(b)
	return bytes.Clone(b.content)
}

// GetIndex returns the ring index, which has the position of each slot.
func (b *Base) GetIndex() *placement.FlatIndex { return b.index }

// Len returns the number of records.
func (b *Base) Len() int { return b.index.Len() }

func (b *Base) getRow(slot int) *[rowSize]byte { return (*[rowSize]byte)(b.rows[slot*rowSize:]) }

func (b *Base) readField(slot, offset int) uint64 {
	value := binary.LittleEndian.Uint64(b.getRow(slot)[offset:])
	runtime.KeepAlive(b)
	return value
}

// GetSummary returns the summary of the record at slot.
func (b *Base) GetSummary(slot int) identity.Summary {
	row := *b.getRow(slot)
	runtime.KeepAlive(b)
	return identity.Summary{
		Position: b.index.GetPosition(slot), State: states[row[stateOffset]],
		Incarnation: binary.LittleEndian.Uint64(row[incarnationOffset:]), Sequence: binary.LittleEndian.Uint64(row[sequenceOffset:]),
		IsEvicted: row[flagsOffset]&flagEvicted != 0, IsHiddenFromRevoked: row[flagsOffset]&flagHiddenFromRevoked != 0,
	}
}

// GetVersion returns the result of ComputeVersion for the record at slot.
func (b *Base) GetVersion(slot int) uint64 { return b.readField(slot, versionOffset) }

// GetStoredAtUnix returns the time with which the record at slot was added. It is zero in the founders' base.
func (b *Base) GetStoredAtUnix(slot int) int64 { return int64(b.readField(slot, storedAtOffset)) }

func (b *Base) locateRecord(slot int) (start, end int) {
	if slot > 0 {
		start = int(binary.LittleEndian.Uint32(b.getRow(slot - 1)[recordEndOffset:]))
	}
	return start, int(binary.LittleEndian.Uint32(b.getRow(slot)[recordEndOffset:]))
}

// GetPublicKey returns that of the record at slot.
func (b *Base) GetPublicKey(slot int) identity.PublicKey {
	start, _ := b.locateRecord(slot)
	publicKey := identity.PublicKey(b.records[start+publicKeyOffset:])
	runtime.KeepAlive(b)
	return publicKey
}

// DecodeMember returns a new copy of the record at slot. Only a base that no Builder has written causes an error.
func (b *Base) DecodeMember(slot int) (*identity.Member, error) {
	defer runtime.KeepAlive(b)
	start, end := b.locateRecord(slot)
	member := new(identity.Member)
	if err := codec.Decode(b.records[start:end], member); err != nil {
		return nil, fmt.Errorf("record at slot %d of member base %s: %w", slot, b.hash, err)
	}
	if b.getRow(slot)[flagsOffset]&flagPrefixesInIndex != 0 {
		member.Certificate.RingPrefixes = b.index.GetPrefixes(slot)
	}
	return member, nil
}

// ComputeFingerprint returns a hash of the record at slot, which is the same in every base. A certificate's signature stands for its prefixes.
func (b *Base) ComputeFingerprint(slot int, seed maphash.Seed) uint64 {
	start, end := b.locateRecord(slot)
	fingerprint := maphash.Bytes(seed, b.records[start:end])
	runtime.KeepAlive(b)
	return fingerprint
}

// WalkVersionSlots yields the slots of the records with version, and then those of the tombstones with it.
func (b *Base) WalkVersionSlots(version uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		_ = b.byRecordVersion.yieldSlots(toBucketKey(version), yield) && b.byTombstoneVersion.yieldSlots(version, yield)
		runtime.KeepAlive(b)
	}
}

// WalkBucket yields the slot and the version of each record in bucket, in ascending order of version. No bucket has tombstones.
func (b *Base) WalkBucket(bucket uint8) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		table := b.byRecordVersion
		for index := table.searchKey(toBucketKey(uint64(bucket))); index < table.countEntries(); index++ {
			version := bits.RotateLeft64(table.getKey(index), bucketBitCount)
			if version%BucketCount != uint64(bucket) || !yield(table.getSlot(index), version) {
				break
			}
		}
		runtime.KeepAlive(b)
	}
}

// WalkKeySlots yields the slots of the records with publicKey.
func (b *Base) WalkKeySlots(publicKey identity.PublicKey) iter.Seq[int] {
	return func(yield func(int) bool) {
		b.byPublicKey.yieldSlots(toPublicKeyPrefix(publicKey), func(slot int) bool { return b.GetPublicKey(slot) != publicKey || yield(slot) })
		runtime.KeepAlive(b)
	}
}

func toBucketKey(version uint64) uint64 { return bits.RotateLeft64(version, -bucketBitCount) }

func toPublicKeyPrefix(publicKey identity.PublicKey) uint64 {
	return binary.BigEndian.Uint64(publicKey[:])
}

// lookupTable has entries of a key and a slot, in ascending order.
type lookupTable []byte

func (t lookupTable) countEntries() int { return len(t) / lookupEntrySize }

func (t lookupTable) getKey(index int) uint64 {
	return binary.LittleEndian.Uint64(t[index*lookupEntrySize:])
}

func (t lookupTable) getSlot(index int) int {
	return int(binary.LittleEndian.Uint32(t[index*lookupEntrySize+8:]))
}

func (t lookupTable) searchKey(key uint64) int {
	return uniformsearch.FindFirst(t.countEntries(), key, func(index int) bool { return t.getKey(index) >= key })
}

// yieldSlots yields the slots with key, and returns false if yield does.
func (t lookupTable) yieldSlots(key uint64, yield func(int) bool) bool {
	for index := t.searchKey(key); index < t.countEntries() && t.getKey(index) == key; index++ {
		if !yield(t.getSlot(index)) {
			return false
		}
	}
	return true
}
