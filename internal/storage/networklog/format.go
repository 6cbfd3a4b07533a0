// Package networklog writes and reads the logs in which notaries record the member table and the heads of prune logs,
// and compares the groups of deletions with them. docs/prune-log.md specifies the format and the rules.
//
// A log is one file and one Merkle tree. It starts with the whole table, and covers one period in which its notary ran
// and held a lease. No process continues the log of another, so a crash or a restored disk cannot fork one.
package networklog

import (
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	// Directory has a notary's logs, directly under its data directory.
	Directory = "network-log"
	// Extension ends the name of every log.
	Extension = ".netlog"
	// MaxFileSize bounds a reader's memory. A notary starts the next log at half of it.
	MaxFileSize = 512 << 20

	magic         = "fenwick-netlog"
	formatVersion = 1

	entryPrefixSize = 4 + 1
	// referenceSize bytes have the index of a member entry. A file of MaxFileSize has fewer than 2^24 of those.
	referenceSize = 3
	countSize     = 5
	headRowSize   = referenceSize + countSize + len(proof.LogHead{}.Hash)
)

const (
	kindHeader     = 'H'
	kindMember     = 'M'
	kindTakeover   = 'R'
	kindHeads      = 'P'
	kindWitnessed  = 'W'
	kindCheckpoint = 'C'
)

// State is what a log records of a member's state.
type State byte

// The states. StateAbsent stands for a member that is unknown, has left, or was evicted or revoked.
const (
	StateAbsent State = iota
	StateJoining
	StateActive
	StateLeaving
)

var (
	byteOrder       = binary.BigEndian
	fileNamePattern = regexp.MustCompile(`^([0-9a-f]{64})-([0-9]{19})\.netlog$`)
)

// FormatFileName returns the name of the log id.
func FormatFileName(id proof.NetworkLogID) string {
	return fmt.Sprintf("%s-%019d%s", id.Notary, id.StartedAt, Extension)
}

// ParseFileName is the inverse of FormatFileName.
func ParseFileName(name string) (id proof.NetworkLogID, isValid bool) {
	match := fileNamePattern.FindStringSubmatch(name)
	if match == nil {
		return id, false
	}
	keyErr := id.Notary.UnmarshalText([]byte(match[1]))
	startedAt, timeErr := strconv.ParseInt(match[2], 10, 64)
	id.StartedAt = startedAt
	return id, keyErr == nil && timeErr == nil
}

// merkleTree has the stored hashes of a log in memory.
type merkleTree struct {
	entryCount int64
	hashes     []tlog.Hash
}

// ReadHashes implements tlog.HashReader. It never fails, and so neither do the functions of tlog that call it.
func (t *merkleTree) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for position, index := range indexes {
		hashes[position] = t.hashes[index]
	}
	return hashes, nil
}

func (t *merkleTree) addEntry(entry []byte) {
	added, _ := tlog.StoredHashes(t.entryCount, entry, t)
	t.entryCount, t.hashes = t.entryCount+1, append(t.hashes, added...)
}

func (t *merkleTree) computeRoot() [tlog.HashSize]byte {
	root, _ := tlog.TreeHash(t.entryCount, t)
	return root
}

// Encoder produces the bytes of one log, without I/O.
type Encoder struct {
	authority identity.PublicKey
	key       identity.PrivateKey
	id        proof.NetworkLogID
	tree      merkleTree
	// entryIndexes has the index of the latest entry of each member.
	entryIndexes map[placement.Position]uint32
	// entries and headRows have what was added since the last checkpoint.
	entries, headRows []byte
	// witnessed has the latest checkpoint of each notary that the log has.
	witnessed map[identity.PublicKey]proof.NotaryCheckpoint
}

// Update is the bytes that one checkpoint adds to a log.
type Update struct {
	Checkpoint proof.NotaryCheckpoint
	// Content ends with the entry of Checkpoint.
	Content []byte
}

// checkpointEntrySize is the size of the last entry of an Update.
const checkpointEntrySize = entryPrefixSize + proof.NotaryCheckpointSize

// NewEncoder starts a log of the notary with key. delegation is zero for a founder that needs none.
func NewEncoder(authority identity.PublicKey, key identity.PrivateKey, delegation identity.Delegation, startedAt int64) *Encoder {
	e := &Encoder{
		authority: authority, key: key, id: proof.NetworkLogID{Notary: key.Public(), StartedAt: startedAt},
		entryIndexes: map[placement.Position]uint32{}, witnessed: map[identity.PublicKey]proof.NotaryCheckpoint{},
	}
	body := slices.Concat(byteOrder.AppendUint32([]byte(magic), formatVersion), authority[:], e.id.Notary[:])
	body = byteOrder.AppendUint64(body, uint64(startedAt))
	if delegation != (identity.Delegation{}) {
		encoded, _ := delegation.MarshalBinary() // It cannot fail.
		body = append(body, encoded...)
	}
	e.addEntry(kindHeader, body)
	return e
}

func (e *Encoder) addEntry(kind byte, body []byte) {
	start := len(e.entries)
	e.entries = append(append(byteOrder.AppendUint32(e.entries, uint32(entryPrefixSize+len(body))), kind), body...)
	e.tree.addEntry(e.entries[start:])
}

// AddMember records that the member with certificate has entered state.
func (e *Encoder) AddMember(certificate identity.Certificate, state State) {
	e.entryIndexes[certificate.Position] = uint32(e.tree.entryCount)
	e.addEntry(kindMember, slices.Concat(certificate.Position[:], []byte{byte(state)}, []byte(certificate.RingPrefixes)))
}

// appendReference appends the index of the latest entry of the member with certificate, which it adds if there is none.
func (e *Encoder) appendReference(data []byte, certificate identity.Certificate) []byte {
	if e.entryIndexes[certificate.Position] == 0 {
		e.AddMember(certificate, StateAbsent)
	}
	return appendUnsigned(data, uint64(e.entryIndexes[certificate.Position]), referenceSize)
}

// appendUnsigned appends the size low bytes of value, in big-endian order.
func appendUnsigned(data []byte, value uint64, size int) []byte {
	return append(data, byteOrder.AppendUint64(make([]byte, 0, 8), value)[8-size:]...)
}

// decodeUnsigned is the inverse of appendUnsigned.
func decodeUnsigned(data []byte) (value uint64) {
	for _, next := range data {
		value = value<<8 | uint64(next)
	}
	return value
}

// AddTakeover records that the joining member with certificate has extended its reach from previous to reach.
func (e *Encoder) AddTakeover(certificate identity.Certificate, previous, reach record.RangeSet) {
	if ranges := encodeAddedKeys(previous, reach); len(ranges) > 0 {
		e.addEntry(kindTakeover, append(e.appendReference(nil, certificate), ranges...))
	}
}

// AddHead records the head of the prune log of the member with certificate.
func (e *Encoder) AddHead(certificate identity.Certificate, head proof.LogHead) {
	e.headRows = appendUnsigned(e.appendReference(e.headRows, certificate), uint64(head.DeletionCount), countSize)
	e.headRows = append(e.headRows, head.Hash[:]...)
}

// AddWitnessed records a checkpoint of the notary with certificate, unless it is of this log or was recorded last.
func (e *Encoder) AddWitnessed(certificate identity.Certificate, checkpoint proof.NotaryCheckpoint) {
	if checkpoint.Log != e.id && e.witnessed[checkpoint.Log.Notary] != checkpoint {
		e.witnessed[checkpoint.Log.Notary] = checkpoint
		e.addEntry(kindWitnessed, append(e.appendReference(nil, certificate), checkpoint.Encode()...))
	}
}

// HasChanges reports whether anything was added since the last checkpoint.
func (e *Encoder) HasChanges() bool { return len(e.entries)+len(e.headRows) > 0 }

// SignCheckpoint dates everything that was added since the last checkpoint with logTime, which must ascend from 0.
func (e *Encoder) SignCheckpoint(logTime time.Duration) Update {
	if len(e.headRows) > 0 {
		e.addEntry(kindHeads, e.headRows)
	}
	checkpoint := proof.NotaryCheckpoint{Log: e.id, EntryCount: e.tree.entryCount, Time: logTime, Root: e.tree.computeRoot()}
	checkpoint = checkpoint.Sign(e.authority, e.key)
	e.addEntry(kindCheckpoint, checkpoint.Encode())
	update := Update{Checkpoint: checkpoint, Content: e.entries}
	e.entries, e.headRows = nil, nil
	return update
}
