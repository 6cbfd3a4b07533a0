package statefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

// Before format version 5, a node moved old tombstones to archive files. A start loads them into the table, and the
// first rewrite of the table removes them.

const (
	archivePrefix        = "tombstones-"
	archiveFormatVersion = 1
	archiveFileCapacity  = 4096
)

// archiveHeader starts an archive file, in big-endian order. One CBOR member record per slot follows it.
type archiveHeader struct {
	Version uint32
	// StoredAtUnix is when the node learned the newest of the tombstones.
	StoredAtUnix int64
	// Each slot describes a record that starts where the previous one ends. Both hashes are CRC-32.
	Slots [archiveFileCapacity]struct{ PositionHash, EndOffset, Checksum uint32 }
}

// LoadArchive returns the intact tombstones of the archive files among names, ascending by position, and the files that it could read.
// Peers supply the other tombstones again.
func LoadArchive(fileSystem vfs.FS, account *quota.Account, names []string) (tombstones []membertable.SavedMember, files []*File, err error) {
	for _, name := range names {
		if !strings.HasPrefix(name, archivePrefix) {
			continue
		}
		file := New(fileSystem, account, name)
		content, readErr := file.Read()
		if readErr == nil {
			files = append(files, file)
			tombstones, readErr = appendArchived(tombstones, content)
		}
		err = errors.Join(err, readErr)
	}
	slices.SortStableFunc(tombstones, func(a, b membertable.SavedMember) int { return membertable.ComparePositions(a.Member, b.Member) })
	return tombstones, files, err
}

// appendArchived appends the intact records of an archive file with content.
func appendArchived(tombstones []membertable.SavedMember, content []byte) ([]membertable.SavedMember, error) {
	header := &archiveHeader{}
	start, err := binary.Decode(content, binary.BigEndian, header)
	if err != nil || header.Version != archiveFormatVersion {
		return tombstones, fmt.Errorf("a file of %d bytes has no header of version %d", len(content), archiveFormatVersion)
	}
	for _, slot := range header.Slots {
		end, member := int(slot.EndOffset), &identity.Member{}
		isIntact := start < end && end <= len(content) && crc32.ChecksumIEEE(content[start:end]) == slot.Checksum
		if isIntact && cbor.Unmarshal(content[start:end], member) == nil {
			tombstones = append(tombstones, membertable.SavedMember{Member: member, StoredAtUnix: header.StoredAtUnix})
		}
		start = end
	}
	return tombstones, nil
}
