package proof

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

const (
	// NotaryCheckpointSize is the size of the binary form of a NotaryCheckpoint.
	NotaryCheckpointSize = 32 + 3*8 + 32 + 64
	// MaxCheckpointCount is the most checkpoints that one proof cites.
	MaxCheckpointCount = 8

	checkpointDomain = "fenwick notary checkpoint v1\x00"
)

// NetworkLogID identifies one network log.
type NetworkLogID struct {
	Notary identity.PublicKey
	// StartedAt is in nanoseconds since the Unix epoch. It ascends with each log of Notary.
	StartedAt int64
}

// NotaryCheckpoint is a notary's signature over a prefix of one of its network logs.
// A proof that cites it was signed after it.
type NotaryCheckpoint struct {
	Log        NetworkLogID
	EntryCount int64
	// Time is the time since the start of the log, on the notary's monotonic clock.
	Time time.Duration
	// Root is the RFC 6962 tree hash of the first EntryCount entries.
	Root      [32]byte
	Signature identity.Signature
}

func (c NotaryCheckpoint) appendContent(data []byte) []byte {
	data = append(data, c.Log.Notary[:]...)
	for _, value := range [...]int64{c.Log.StartedAt, c.EntryCount, int64(c.Time)} {
		data = binary.BigEndian.AppendUint64(data, uint64(value))
	}
	return append(data, c.Root[:]...)
}

func (c NotaryCheckpoint) buildMessage(authority identity.PublicKey) []byte {
	return c.appendContent(slices.Concat([]byte(checkpointDomain), authority[:]))
}

// Sign returns c with the signature of key, for the network of authority.
func (c NotaryCheckpoint) Sign(authority identity.PublicKey, key identity.PrivateKey) NotaryCheckpoint {
	c.Signature = key.Sign(c.buildMessage(authority))
	return c
}

// Verify reports whether c.Log.Notary has signed c for the network of authority.
func (c NotaryCheckpoint) Verify(authority identity.PublicKey) bool {
	return c.Log.Notary.Verify(c.buildMessage(authority), c.Signature)
}

// Encode returns the binary form of c.
func (c NotaryCheckpoint) Encode() []byte {
	return append(c.appendContent(make([]byte, 0, NotaryCheckpointSize)), c.Signature[:]...)
}

// DecodeNotaryCheckpoint is the inverse of NotaryCheckpoint.Encode.
func DecodeNotaryCheckpoint(data [NotaryCheckpointSize]byte) NotaryCheckpoint {
	readInteger := func(offset int) int64 { return int64(binary.BigEndian.Uint64(data[offset:])) }
	return NotaryCheckpoint{
		Log:        NetworkLogID{Notary: identity.PublicKey(data[:]), StartedAt: readInteger(32)},
		EntryCount: readInteger(40), Time: time.Duration(readInteger(48)),
		Root: [32]byte(data[56:]), Signature: identity.Signature(data[88:]),
	}
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (c NotaryCheckpoint) MarshalBinary() ([]byte, error) { return c.Encode(), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (c *NotaryCheckpoint) UnmarshalBinary(data []byte) error {
	if len(data) != NotaryCheckpointSize {
		return fmt.Errorf("notary checkpoint has %d bytes, expected %d", len(data), NotaryCheckpointSize)
	}
	*c = DecodeNotaryCheckpoint([NotaryCheckpointSize]byte(data))
	return nil
}

// IsAfter reports whether c supersedes other, a checkpoint of the same notary.
func (c NotaryCheckpoint) IsAfter(other NotaryCheckpoint) bool {
	return compareAges(c, other) < 0
}

// compareAges orders the checkpoints of one notary, latest first.
func compareAges(a, b NotaryCheckpoint) int {
	return cmp.Or(cmp.Compare(b.Log.StartedAt, a.Log.StartedAt), cmp.Compare(b.EntryCount, a.EntryCount))
}

// CompareCheckpoints orders checkpoints by their binary form, and so first by notary.
func CompareCheckpoints(a, b NotaryCheckpoint) int { return bytes.Compare(a.Encode(), b.Encode()) }

// AreCitable reports whether one proof may cite checkpoints: they are at most MaxCheckpointCount, in strictly ascending
// order of notary.
func AreCitable(checkpoints []NotaryCheckpoint) bool {
	for index := 1; index < len(checkpoints); index++ {
		if bytes.Compare(checkpoints[index-1].Log.Notary[:], checkpoints[index].Log.Notary[:]) >= 0 {
			return false
		}
	}
	return len(checkpoints) <= MaxCheckpointCount
}

// SelectLatest returns the latest checkpoint of each notary in own or offered, or own if one proof cannot cite those.
// It verifies nothing: a false checkpoint only leaves the deletions of the pruner that offered it unverified.
func SelectLatest(own, offered []NotaryCheckpoint) []NotaryCheckpoint {
	if !AreCitable(offered) || slices.Equal(own, offered) {
		return own
	}
	latest := slices.Concat(own, offered)
	slices.SortFunc(latest, func(a, b NotaryCheckpoint) int {
		return cmp.Or(bytes.Compare(a.Log.Notary[:], b.Log.Notary[:]), compareAges(a, b))
	})
	latest = slices.CompactFunc(latest, func(a, b NotaryCheckpoint) bool { return a.Log.Notary == b.Log.Notary })
	if !AreCitable(latest) {
		return own
	}
	return latest
}
