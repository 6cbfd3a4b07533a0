package membership

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quota"
	"github.com/fenwick-commons/fenwick/internal/vfs"
)

const (
	archivePrefix        = "tombstones-"
	archiveFormatVersion = 1
	// archiveFileCapacity is the number of tombstones in one file. The table keeps between one and two times as many.
	archiveFileCapacity = 4096
)

// archiveHeader starts an archive file, in big-endian order. One CBOR member record per slot follows it.
type archiveHeader struct {
	Version uint32
	// StoredAtUnix is when the node learned the newest of the tombstones.
	StoredAtUnix int64
	// Slots is ascending by PositionHash.
	Slots [archiveFileCapacity]archiveSlot
}

// archiveSlot describes a record that starts where the previous one ends. Both hashes are CRC-32.
type archiveSlot struct{ PositionHash, EndOffset, Checksum uint32 }

var archiveHeaderSize = binary.Size(&archiveHeader{})

type archiveFile struct {
	header   archiveHeader
	sequence uint64
	size     int64
}

func (f *archiveFile) getName() string {
	return fmt.Sprintf("%s/%s%010d", stateDirectory, archivePrefix, f.sequence)
}

// archive holds old tombstones in immutable files, for 12 bytes of memory each. They are read only when a peer sends a record
// for a position that the table lacks. Calls of load, appendFile and expireFiles must not overlap.
type archive struct {
	fs      vfs.FS
	account *quota.Account

	mutex sync.Mutex     // protects files, whose elements are never overwritten
	files []*archiveFile // oldest first
}

func (a *archive) listFiles() []*archiveFile {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.files
}

func (a *archive) setFiles(files []*archiveFile) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.files = files
}

// readAt fills buffer, and returns the size of the file.
func (a *archive) readAt(file *archiveFile, buffer []byte, offset int64) (int64, error) {
	opened, err := a.fs.Open(file.getName())
	if err != nil {
		return 0, err
	}
	info, statErr := opened.Stat()
	_, readErr := opened.ReadAt(buffer, offset)
	return info.Size, errors.Join(statErr, readErr, opened.Close())
}

// load reads the headers. A file that it cannot read is reported, matches no position, and is the next to expire.
func (a *archive) load() error {
	names, err := a.fs.List(stateDirectory)
	buffer := make([]byte, archiveHeaderSize)
	for _, name := range names {
		digits, isArchive := strings.CutPrefix(name, archivePrefix)
		sequence, parseErr := strconv.ParseUint(digits, 10, 64)
		if !isArchive || parseErr != nil {
			continue
		}
		file := &archiveFile{sequence: sequence}
		var readErr error
		if file.size, readErr = a.readAt(file, buffer, 0); readErr == nil {
			_, readErr = binary.Decode(buffer, binary.BigEndian, &file.header)
		}
		if readErr == nil && file.header.Version != archiveFormatVersion {
			readErr = fmt.Errorf("%s has version %d, expected %d", file.getName(), file.header.Version, archiveFormatVersion)
			file.header = archiveHeader{}
		}
		a.files, err = append(a.files, file), errors.Join(err, readErr)
	}
	return err
}

func hashPosition(position placement.Position) uint32 { return crc32.ChecksumIEEE(position[:]) }

// findTombstone returns the latest archived record of position, or nil. It skips damaged records.
func (a *archive) findTombstone(position placement.Position) *identity.Member {
	hash := hashPosition(position)
	for _, file := range slices.Backward(a.listFiles()) {
		slots := file.header.Slots[:]
		index, _ := slices.BinarySearchFunc(slots, hash, func(slot archiveSlot, hash uint32) int { return cmp.Compare(slot.PositionHash, hash) })
		for ; index < len(slots) && slots[index].PositionHash == hash; index++ {
			start, end := int64(archiveHeaderSize), int64(slots[index].EndOffset)
			if index > 0 {
				start = int64(slots[index-1].EndOffset)
			}
			if start >= end || end > file.size {
				continue
			}
			encoded, member := make([]byte, end-start), &identity.Member{}
			if _, err := a.readAt(file, encoded, start); err == nil && crc32.ChecksumIEEE(encoded) == slots[index].Checksum &&
				cbor.Unmarshal(encoded, member) == nil && member.Position() == position {
				return member
			}
		}
	}
	return nil
}

// appendFile durably stores archiveFileCapacity tombstones, and reorders them. It keeps one vote of each eviction as a mark:
// after that many further departures the votes would not verify, and receivers adopt the eviction from several reporters.
func (a *archive) appendFile(tombstones []*entry) error {
	files, file := a.listFiles(), &archiveFile{header: archiveHeader{Version: archiveFormatVersion}}
	if len(files) > 0 {
		file.sequence = files[len(files)-1].sequence + 1
	}
	slices.SortStableFunc(tombstones, func(a, b *entry) int {
		return cmp.Compare(hashPosition(a.member.Position()), hashPosition(b.member.Position()))
	})
	content := make([]byte, archiveHeaderSize)
	for index, tombstone := range tombstones {
		member := *tombstone.member
		member.Evictions = member.Evictions[:min(len(member.Evictions), 1)]
		encoded, err := cbor.Marshal(&member)
		if err != nil {
			return err
		}
		content = append(content, encoded...)
		file.header.Slots[index] = archiveSlot{hashPosition(member.Position()), uint32(len(content)), crc32.ChecksumIEEE(encoded)}
		file.header.StoredAtUnix = max(file.header.StoredAtUnix, tombstone.storedAt.Unix())
	}
	if _, err := binary.Encode(content, binary.BigEndian, &file.header); err != nil {
		return err
	}
	if err := replaceFile(a.fs, a.account, file.getName(), content, &file.size); err != nil {
		return err
	}
	a.setFiles(append(files, file))
	return nil
}

// expireFiles removes the oldest files while all of their tombstones are older than tombstoneRetention at now.
func (a *archive) expireFiles(now time.Time) error {
	for files := a.listFiles(); len(files) > 0 && now.Sub(time.Unix(files[0].header.StoredAtUnix, 0)) > tombstoneRetention; files = files[1:] {
		if err := a.fs.Remove(files[0].getName()); err != nil {
			return err
		}
		a.account.Release(files[0].size)
		a.setFiles(slices.Clone(files[1:]))
	}
	return nil
}
