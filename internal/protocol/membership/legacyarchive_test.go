package membership

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// encodeArchiveFile returns a file in the format of the releases up to a6acd1e, with the evictions of the first unsigned members.
func encodeArchiveFile(t testing.TB) []byte {
	content := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, 1), 1_700_000_000)
	const headerSize = 12 + 12*archiveFileCapacity
	var records []byte
	for index := range archiveFileCapacity {
		member := forgeEviction(*newUnsignedMember(index, 1))
		encoded, err := cbor.Marshal(member)
		if err != nil {
			t.Fatal(err)
		}
		records = append(records, encoded...)
		for _, field := range []uint32{crc32.ChecksumIEEE(member.Certificate.Position[:]), uint32(headerSize + len(records)), crc32.ChecksumIEEE(encoded)} {
			content = binary.BigEndian.AppendUint32(content, field)
		}
	}
	return append(content, records...)
}

func TestArchiveOfAReleaseMovesIntoTheTable(t *testing.T) {
	fs, content := memfs.New(1), encodeArchiveFile(t)
	content[len(content)-1]++
	config := newIdleConfigOn(t, fs)
	service, returned := newIdleService(t, config), newUnsignedMember(0, 1)
	returned.Incarnation++
	service.storeMember(returned)
	if err := service.SaveTable(); err != nil {
		t.Fatal(err)
	}
	if err := vfs.ReplaceFile(fs, "membership/tombstones-0000000000", content); err != nil {
		t.Fatal(err)
	}
	config = newIdleConfigOn(t, fs)
	oldRecords := make([]identity.Member, archiveFileCapacity)
	for index := range oldRecords {
		oldRecords[index] = *newUnsignedMember(index, 1)
	}
	for _, moment := range []string{"at the first start", "after the migration"} {
		service = newIdleService(t, config)
		newer, _ := service.merge(oldRecords, originPushed, nil) // The record without a tombstone fails its signature check.
		if len(newer) != archiveFileCapacity-1 || !service.FindMember(returned.Position()).IsPresent() {
			t.Errorf("%s, %d old records are corrected, expected all but the damaged one, and the returned member", moment, len(newer))
		}
		if err := service.state.saveChanges(); err != nil {
			t.Fatal(err)
		}
		names, err := fs.List(stateDirectory)
		if err != nil || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, archivePrefix) }) {
			t.Errorf("%s, a save leaves the files %v with error %v, expected no archive", moment, names, err)
		}
	}
}

func FuzzArchiveFile(f *testing.F) {
	content := encodeArchiveFile(f)
	f.Add(uint32(20), []byte{0xff}, uint32(0))
	f.Add(uint32(0), []byte{}, uint32(100_000))
	f.Fuzz(func(t *testing.T, offset uint32, patch []byte, truncatedCount uint32) {
		changed := slices.Clone(content)
		copy(changed[int(offset)%len(changed):], patch)
		tombstones, _ := appendArchived(nil, changed[:len(changed)-int(truncatedCount)%len(changed)])
		for _, tombstone := range tombstones {
			if tombstone.Member.IsPresent() {
				t.Fatalf("the damaged file has the present member %s", tombstone.Member.Position())
			}
		}
	})
}
