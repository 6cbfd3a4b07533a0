// Package prunelog writes, reads and verifies the signed log of a node's deletions. docs/prune-log.md specifies the format.
//
// Invariants of the writer:
//   - Files are only appended to. Recovery removes only bytes that no commit marker follows.
//   - A commit marker is written only after an fsync of every byte before it, so invalid bytes before a marker are
//     damage and never a torn write.
//   - An outcome is in the same file as its intent, so each file can be verified on its own.
//   - A file is created only after its predecessor's seal is durable.
package prunelog

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// Directory is the log's directory, directly under a node's data directory.
const Directory = "prune-log"

const (
	singleRingVersion = 1
	// multiRingVersion adds ring assignments to intents.
	multiRingVersion = 2
	// notaryVersion, for any ring count, adds the terms of certificates, notary checkpoints and the groups at the decision.
	notaryVersion = 3
	formatVersion = notaryVersion

	fileMagic    = "fenwick-prunelog"
	entryDomain  = "fenwick prune log entry v1\x00"
	commitMarker = "--fenwick-commit"

	checksumSize    = 4
	signatureSize   = len(identity.Signature{})
	preambleSize    = len(fileMagic) + 4 + checksumSize
	entryPrefixSize = 4 + 1 + 4 + 8 + 8 + sha256.Size
	entryOverhead   = entryPrefixSize + signatureSize + checksumSize
	maxEntrySize    = 1 << 20
	// MaxFileSize bounds a reader's memory. The writer rotates at rotationSize, far below it.
	MaxFileSize = 64 << 20
)

// ErrUnsupportedVersion reports a file in a format that this build does not know.
var ErrUnsupportedVersion = errors.New("unsupported prune log format")

var byteOrder = binary.BigEndian

type entryKind byte

const (
	kindHeader  entryKind = 'H'
	kindIntent  entryKind = 'I'
	kindOutcome entryKind = 'O'
	kindSeal    entryKind = 'S'
)

type entryHash = [sha256.Size]byte

// ChainID is drawn at random for each new log, so that a node that lost its disk starts a distinguishable chain.
type ChainID uint64

// FileID identifies a file among those of all nodes.
type FileID struct {
	Chain ChainID
	Index uint32
}

var fileNamePattern = regexp.MustCompile(`^([0-9]{10})-([0-9a-f]{16})\.log$`)

// GetSuccessor returns the ID of the next file of the chain.
func (id FileID) GetSuccessor() FileID { return FileID{Chain: id.Chain, Index: id.Index + 1} }

// FormatName returns the name that a node gives to the file.
func (id FileID) FormatName() string {
	return fmt.Sprintf("%010d-%016x.log", id.Index, uint64(id.Chain))
}

// IsFileName reports whether name is one that a node gives to a file of its log.
func IsFileName(name string) bool { return fileNamePattern.MatchString(name) }

// ParseFileName is the inverse of FileID.FormatName.
func ParseFileName(name string) (FileID, bool) {
	match := fileNamePattern.FindStringSubmatch(name)
	if match == nil {
		return FileID{}, false
	}
	index, indexErr := strconv.ParseUint(match[1], 10, 32)
	chain, chainErr := strconv.ParseUint(match[2], 16, 64)
	return FileID{Chain: ChainID(chain), Index: uint32(index)}, indexErr == nil && chainErr == nil
}

// entry is one signed element of a chain.
type entry struct {
	kind entryKind
	// number counts the entries of a file from 0, which is the header.
	number   uint32
	wallTime time.Time
	// uptime is the node's total running time since the chain began. Retention is measured on it.
	uptime       time.Duration
	previousHash entryHash
	body         []byte

	// The remaining fields are set only by decodeEntry.
	offset    int
	content   []byte // the bytes that the entry's hash covers
	signature identity.Signature
}

func (e *entry) computeHash() entryHash { return sha256.Sum256(e.content) }

func (e *entry) getSize() int { return entryOverhead + len(e.body) }

func buildEntryMessage(hash entryHash) []byte { return slices.Concat([]byte(entryDomain), hash[:]) }

func appendChecksum(buffer []byte, start int) []byte {
	return byteOrder.AppendUint32(buffer, crc32.ChecksumIEEE(buffer[start:]))
}

func hasValidChecksum(data []byte) bool {
	end := len(data) - checksumSize
	return crc32.ChecksumIEEE(data[:end]) == byteOrder.Uint32(data[end:])
}

func encodePreamble(version uint32) []byte {
	return appendChecksum(byteOrder.AppendUint32([]byte(fileMagic), version), 0)
}

// selectEarlierVersion returns the only format version below notaryVersion of a network with ringCount rings.
func selectEarlierVersion(ringCount int) uint32 {
	if ringCount == 1 {
		return singleRingVersion
	}
	return multiRingVersion
}

func decodePreamble(content []byte) (version uint32, err error) {
	if len(content) < preambleSize || string(content[:len(fileMagic)]) != fileMagic || !hasValidChecksum(content[:preambleSize]) {
		return 0, errors.New("the file does not start with a valid prune log preamble")
	}
	if version = byteOrder.Uint32(content[len(fileMagic):]); version < singleRingVersion || version > formatVersion {
		return 0, fmt.Errorf("%w: the file has version %d, this build supports up to %d", ErrUnsupportedVersion, version, formatVersion)
	}
	return version, nil
}

// appendEntry appends the signed encoding of item to buffer, and also returns its hash.
func appendEntry(buffer []byte, item entry, key identity.PrivateKey) ([]byte, entryHash) {
	start := len(buffer)
	buffer = byteOrder.AppendUint32(slices.Grow(buffer, item.getSize()), uint32(item.getSize()))
	buffer = byteOrder.AppendUint32(append(buffer, byte(item.kind)), item.number)
	buffer = byteOrder.AppendUint64(appendTime(buffer, item.wallTime), uint64(item.uptime))
	buffer = append(append(buffer, item.previousHash[:]...), item.body...)
	hash := sha256.Sum256(buffer[start:])
	signature := key.Sign(buildEntryMessage(hash))
	return appendChecksum(append(buffer, signature[:]...), start), hash
}

// decodeEntry decodes the entry at offset in content, without copying and without checking its signature or body.
func decodeEntry(content []byte, offset int) (entry, error) {
	data := content[offset:]
	if len(data) < entryOverhead {
		return entry{}, fmt.Errorf("%d bytes remain, fewer than the %d of an empty entry", len(data), entryOverhead)
	}
	size := int(byteOrder.Uint32(data))
	if limit := min(len(data), maxEntrySize); size < entryOverhead || size > limit {
		return entry{}, fmt.Errorf("entry length is %d bytes, expected %d to %d", size, entryOverhead, limit)
	}
	if !hasValidChecksum(data[:size]) {
		return entry{}, errors.New("checksum does not match: the entry was altered or damaged")
	}
	fields := decoder{data: data[4:size]}
	item := entry{offset: offset, content: data[:size-signatureSize-checksumSize]}
	item.kind = entryKind(fields.readByte())
	item.number = fields.readUint32()
	item.wallTime = fields.readTime()
	item.uptime = time.Duration(fields.readUint64())
	fields.readInto(item.previousHash[:])
	item.body = fields.readBytes(size - entryOverhead)
	fields.readInto(item.signature[:])
	return item, nil
}

func appendTime(buffer []byte, value time.Time) []byte {
	return byteOrder.AppendUint64(buffer, uint64(value.UnixNano()))
}

// decoder reads consecutive fields. Past the end of data it returns zeros and sets isShort.
type decoder struct {
	data    []byte
	isShort bool
}

func (d *decoder) readBytes(count int) []byte {
	if count > len(d.data) {
		d.data, d.isShort = nil, true
		return make([]byte, count)
	}
	field := d.data[:count:count]
	d.data = d.data[count:]
	return field
}

func (d *decoder) readInto(destination []byte) { copy(destination, d.readBytes(len(destination))) }
func (d *decoder) readByte() byte              { return d.readBytes(1)[0] }
func (d *decoder) readUint16() uint16          { return byteOrder.Uint16(d.readBytes(2)) }
func (d *decoder) readUint32() uint32          { return byteOrder.Uint32(d.readBytes(4)) }
func (d *decoder) readUint64() uint64          { return byteOrder.Uint64(d.readBytes(8)) }
func (d *decoder) readTime() time.Time         { return time.Unix(0, int64(d.readUint64())).UTC() }
