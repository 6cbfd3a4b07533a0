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

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	archivePrefix = "tombstones-"
	// archiveFormatVersion 2 adds the trailer.
	archiveFormatVersion = 2
	// archiveFileCapacity is the number of tombstones in one file. The table keeps between one and two times as many.
	archiveFileCapacity = 4096
)

// archiveHeader starts an archive file, in big-endian order. One CBOR member record per slot follows it, and then an archiveTrailer.
type archiveHeader struct {
	Version uint32
	// StoredAtUnix is when the node learned the newest of the tombstones.
	StoredAtUnix int64
	// Slots is ascending by PositionHash.
	Slots [archiveFileCapacity]archiveSlot
}

// archiveSlot describes a record that starts where the previous one ends. Both hashes are CRC-32.
type archiveSlot struct{ PositionHash, EndOffset, Checksum uint32 }

// archiveTrailer ends an archive file, in big-endian order. With it, a start reads no record.
type archiveTrailer struct {
	Generation identity.Generation
	// VersionEnds has the low half of each slot's version. PositionHash is the high half.
	VersionEnds [archiveFileCapacity]uint32
	// Checksum is the CRC-32 of the header and the other fields.
	Checksum uint32
}

var archiveHeaderSize, archiveTrailerSize = binary.Size(&archiveHeader{}), binary.Size(&archiveTrailer{})

type archiveFile struct {
	header   archiveHeader
	trailer  archiveTrailer
	sequence uint64
	size     int64
}

func (f *archiveFile) getName() string {
	return fmt.Sprintf("%s/%s%010d", stateDirectory, archivePrefix, f.sequence)
}

func (f *archiveFile) getVersion(index int) wire.Version {
	return wire.Version(f.header.Slots[index].PositionHash)<<32 | wire.Version(f.trailer.VersionEnds[index])
}

// computeArchiveChecksum returns archiveTrailer.Checksum for an encoded header and trailer.
func computeArchiveChecksum(header, trailer []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(header), crc32.IEEETable, trailer[:len(trailer)-crc32.Size])
}

// archive holds old tombstones in immutable files, for 16 bytes of memory each. They are read only by the scrub, and when a peer
// asks for one or sends a record of its member. Calls of load, appendFile and removeFiles must not overlap.
type archive struct {
	fs      vfs.FS
	account *quota.Account
	// scrubIndex selects the next file to scrub. It starts at random, so that frequent restarts leave no file out.
	scrubIndex uint64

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

// removeFiles empties the archive. After an error it keeps the newest files.
func (a *archive) removeFiles() error {
	for files := a.listFiles(); len(files) > 0; files = files[1:] {
		if err := a.fs.Remove(files[0].getName()); err != nil {
			return err
		}
		a.account.Release(files[0].size)
		a.setFiles(slices.Clone(files[1:]))
	}
	return nil
}

// readBytes returns a part of file, or nil after an error.
func (a *archive) readBytes(file *archiveFile, start, end int64) []byte {
	opened, err := a.fs.Open(file.getName())
	if err != nil {
		return nil
	}
	opened.DisableReadahead()
	content := make([]byte, end-start)
	if _, err := opened.ReadAt(content, start); errors.Join(err, opened.Close()) != nil {
		return nil
	}
	return content
}

// load calls addVersion with each tombstone of generation, oldest file first. Peers supply those that it finds damaged again.
func (a *archive) load(generation identity.Generation, addVersion func(wire.Version)) error {
	names, err := a.fs.List(stateDirectory)
	for _, name := range names {
		digits, isArchive := strings.CutPrefix(name, archivePrefix)
		sequence, parseErr := strconv.ParseUint(digits, 10, 64)
		if !isArchive || parseErr != nil {
			continue
		}
		file := &archiveFile{sequence: sequence}
		a.files = append(a.files, file)
		if !a.loadHeaderAndTrailer(file) {
			err = errors.Join(err, a.loadRecords(file, generation, addVersion))
		} else if file.trailer.Generation == generation {
			for index := range archiveFileCapacity {
				addVersion(file.getVersion(index))
			}
		}
	}
	return err
}

// loadHeaderAndTrailer reports whether file has both, intact.
func (a *archive) loadHeaderAndTrailer(file *archiveFile) bool {
	information, err := a.fs.Stat(file.getName())
	if err != nil || information.Size < int64(archiveHeaderSize+archiveTrailerSize) {
		return false
	}
	file.size = information.Size
	header, trailer := a.readBytes(file, 0, int64(archiveHeaderSize)), a.readBytes(file, file.size-int64(archiveTrailerSize), file.size)
	_, headerErr := binary.Decode(header, binary.BigEndian, &file.header)
	_, trailerErr := binary.Decode(trailer, binary.BigEndian, &file.trailer)
	return headerErr == nil && trailerErr == nil && file.header.Version == archiveFormatVersion &&
		file.trailer.Checksum == computeArchiveChecksum(header, trailer)
}

// loadRecords is load for a file of format version 1, or with a damaged header or trailer. It reads the whole file.
func (a *archive) loadRecords(file *archiveFile, generation identity.Generation, addVersion func(wire.Version)) error {
	content, err := vfs.ReadFile(a.fs, file.getName())
	file.size = int64(len(content))
	if err == nil {
		_, err = binary.Decode(content, binary.BigEndian, &file.header)
	}
	if err == nil && file.header.Version > archiveFormatVersion {
		err = fmt.Errorf("%s has version %d, expected up to %d", file.getName(), file.header.Version, archiveFormatVersion)
	}
	if err != nil {
		file.header = archiveHeader{}
		return err
	}
	for index := range archiveFileCapacity {
		member := file.readSlot(index, func(start, end int64) []byte { return content[start:end] })
		if member != nil && generation.Includes(member.Incarnation) {
			file.trailer.VersionEnds[index] = uint32(computeTombstoneVersion(member))
			addVersion(file.getVersion(index))
		}
	}
	return nil
}

// scrubNextFile returns the versions of the damaged tombstones in one file. One task calls it.
func (a *archive) scrubNextFile() (damaged []wire.Version) {
	files := a.listFiles()
	if len(files) == 0 {
		return nil
	}
	a.scrubIndex++
	file := files[a.scrubIndex%uint64(len(files))]
	content, _ := vfs.ReadFile(a.fs, file.getName()) // Every slot of an unreadable file is damaged.
	readBytes := func(start, end int64) []byte {
		return content[min(start, int64(len(content))):min(end, int64(len(content)))]
	}
	for index := range archiveFileCapacity {
		if file.readSlot(index, readBytes) == nil {
			damaged = append(damaged, file.getVersion(index))
		}
	}
	return damaged
}

// readSlot returns the record at index, or nil if it is damaged. readBytes returns a part of the file.
func (f *archiveFile) readSlot(index int, readBytes func(start, end int64) []byte) *identity.Member {
	slot, start := f.header.Slots[index], int64(archiveHeaderSize)
	if index > 0 {
		start = int64(f.header.Slots[index-1].EndOffset)
	}
	if start >= int64(slot.EndOffset) || int64(slot.EndOffset) > f.size {
		return nil
	}
	encoded, member := readBytes(start, int64(slot.EndOffset)), &identity.Member{}
	if crc32.ChecksumIEEE(encoded) != slot.Checksum || cbor.Unmarshal(encoded, member) != nil || hashPosition(member.Position()) != slot.PositionHash {
		return nil
	}
	return member
}

func hashPosition(position placement.Position) uint32 { return crc32.ChecksumIEEE(position[:]) }

// findTombstone returns the latest archived record of position, or nil.
func (a *archive) findTombstone(position placement.Position) *identity.Member {
	return a.findMatch(hashPosition(position), func(member *identity.Member) bool { return member.Position() == position })
}

// findMatch returns the latest intact record whose position has hash and for which isMatch is true, or nil.
func (a *archive) findMatch(hash uint32, isMatch func(*identity.Member) bool) *identity.Member {
	for _, file := range slices.Backward(a.listFiles()) {
		slots := file.header.Slots[:]
		index, _ := slices.BinarySearchFunc(slots, hash, func(slot archiveSlot, hash uint32) int { return cmp.Compare(slot.PositionHash, hash) })
		for ; index < len(slots) && slots[index].PositionHash == hash; index++ {
			if member := file.readSlot(index, func(start, end int64) []byte { return a.readBytes(file, start, end) }); member != nil && isMatch(member) {
				return member
			}
		}
	}
	return nil
}

// appendFile durably stores archiveFileCapacity tombstones, and reorders them. It keeps one vote of each eviction as a mark:
// after that many further departures the votes would not verify, and receivers adopt the eviction from their panels.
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
		file.trailer.Generation, file.trailer.VersionEnds[index] = identity.ExtractGeneration(member.Incarnation), uint32(computeTombstoneVersion(&member))
		file.header.StoredAtUnix = max(file.header.StoredAtUnix, tombstone.storedAt.Unix())
	}
	if _, err := binary.Encode(content, binary.BigEndian, &file.header); err != nil {
		return err
	}
	trailer, err := binary.Append(nil, binary.BigEndian, &file.trailer)
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(trailer[len(trailer)-crc32.Size:], computeArchiveChecksum(content[:archiveHeaderSize], trailer))
	if err := a.account.ReplaceFile(a.fs, file.getName(), append(content, trailer...), &file.size); err != nil {
		return err
	}
	a.setFiles(append(files, file))
	return nil
}
