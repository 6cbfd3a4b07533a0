// Package retirement has the rules by which nodes forget old departures. It performs no I/O.
//
// A signed snapshot lists the present tenures, and sets a floor for new incarnations. It omits every other tenure below
// that floor. A tenure that two consecutive snapshots omit is retired: nodes drop its tombstone and refuse its records.
// All that one snapshot omits is named by one marker, which a range checkpoint covers as it covers an eviction.
//
// Invariants:
//   - Whatever a signer lists, each tenure that a snapshot retires is among those of the marker that nodes name in its place.
//   - A checkpoint covers a marker only after a comparison, and only if none of its tenures is a possible holder there.
//   - A snapshot alone removes no present member.
package retirement

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// Tenure is one incarnation of a member.
type Tenure = cellreport.Tenure

// ErrInvalidSnapshot reports a malformed body or floor.
var ErrInvalidSnapshot = errors.New("invalid membership snapshot")

// entry is the hash of a tenure, with flags in its low bits. An entry without flags keeps a tombstone for one more snapshot.
type entry uint64

const (
	flagPresent entry = 1 << iota
	flagPreviouslyPresent
	flagMask  = flagPresent | flagPreviouslyPresent
	entrySize = 8
)

func hashTenure(tenure Tenure) entry {
	var input [len(tenure.Position) + 8]byte
	binary.BigEndian.PutUint64(input[copy(input[:], tenure.Position[:]):], tenure.Incarnation)
	digest := sha256.Sum256(input[:])
	return entry(binary.BigEndian.Uint64(digest[:])) &^ flagMask
}

// body is the encoded part of a Snapshot.
type body struct {
	_              struct{} `cbor:",toarray"`
	PreparedAtUnix int64
	// PreviousFloor is zero in the first snapshot of a generation.
	PreviousFloor uint64
	// Entries has big-endian entries, in strictly ascending order of hash.
	Entries []byte
}

// Listing is the tenures that were present at one snapshot.
type Listing struct {
	// Floor is the lowest incarnation that a member may begin after the snapshot.
	Floor uint64
	// Marker stands for the omitted tenures.
	Marker  Tenure
	entries []entry
	flag    entry
}

func newListing(floor uint64, entries []entry, flag entry) Listing {
	input := binary.BigEndian.AppendUint64(make([]byte, 0, entrySize*(len(entries)+1)), floor)
	for _, listed := range entries {
		if listed&flag != 0 {
			input = binary.BigEndian.AppendUint64(input, uint64(listed&^flagMask))
		}
	}
	return Listing{Floor: floor, Marker: cellreport.NewMarker(sha256.Sum256(input)), entries: entries, flag: flag}
}

// findEntry returns the entry of tenure among entries, and whether there is one.
func findEntry(entries []entry, tenure Tenure) (entry, bool) {
	hash := hashTenure(tenure)
	index, _ := slices.BinarySearch(entries, hash)
	if index == len(entries) || entries[index]&^flagMask != hash {
		return 0, false
	}
	return entries[index], true
}

// Omits reports whether tenure is below the floor, and was not present.
func (l *Listing) Omits(tenure Tenure) bool {
	if tenure.Incarnation >= l.Floor {
		return false
	}
	listed, _ := findEntry(l.entries, tenure)
	return listed&l.flag == 0
}

// Lists reports whether tenure was present.
func (l *Listing) Lists(tenure Tenure) bool { return tenure.Incarnation < l.Floor && !l.Omits(tenure) }

// MayCover reports whether a complete member's checkpoint of a range may cover the marker. isCompared reports that it has begun
// and completed a comparison there since it had the snapshot: that obtains the records of the omitted tenures that it never saw.
// holders has the members of its groups there, and its unresolved former holders.
func (l *Listing) MayCover(isCompared bool, holders []Tenure) bool {
	return l.Floor != 0 && isCompared && !slices.ContainsFunc(holders, l.Omits)
}

// Snapshot is an immutable membership snapshot. The zero value omits and retires nothing.
type Snapshot struct {
	Listing
	// Previous repeats the preceding snapshot, so that a node derives its marker and need not trust the signer for that.
	Previous   Listing
	PreparedAt time.Time
}

// Retires reports whether nodes forget tenure.
func (s *Snapshot) Retires(tenure Tenure) bool {
	if tenure.Incarnation >= s.Previous.Floor {
		return false
	}
	_, isListed := findEntry(s.entries, tenure)
	return !isListed
}

// ParseSnapshot returns the snapshot with floor and the encoded body, or an error wrapping ErrInvalidSnapshot.
func ParseSnapshot(floor uint64, encoded []byte) (*Snapshot, error) {
	var decoded body
	if err := codec.Decode(encoded, &decoded); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
	}
	if floor%identity.EraLength != 0 || uint32(floor) == 0 || decoded.PreviousFloor >= floor {
		return nil, fmt.Errorf("%w: floor %d does not start an era after previous floor %d",
			ErrInvalidSnapshot, floor, decoded.PreviousFloor)
	}
	if len(decoded.Entries)%entrySize != 0 {
		return nil, fmt.Errorf("%w: entries have %d bytes, expected a multiple of %d",
			ErrInvalidSnapshot, len(decoded.Entries), entrySize)
	}
	entries := make([]entry, len(decoded.Entries)/entrySize)
	for index := range entries {
		entries[index] = entry(binary.BigEndian.Uint64(decoded.Entries[index*entrySize:]))
		if index > 0 && entries[index]&^flagMask <= entries[index-1] {
			return nil, fmt.Errorf("%w: entry %d is not above its predecessor", ErrInvalidSnapshot, index)
		}
	}
	return &Snapshot{
		Listing: newListing(floor, entries, flagPresent), Previous: newListing(decoded.PreviousFloor, entries, flagPreviouslyPresent),
		PreparedAt: time.Unix(decoded.PreparedAtUnix, 0),
	}, nil
}
