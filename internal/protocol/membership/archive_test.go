package membership

import (
	"encoding/binary"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// newArchiveFixture returns a service with one archive file, and a function that restarts it with other content in that file.
func newArchiveFixture(t testing.TB) (service *Service, content []byte, restart func(testing.TB, []byte) *Service) {
	config := newIdleConfigOn(t, memfs.New(1))
	service = newIdleService(t, config)
	addTombstones(t, service, 0, 2*archiveFileCapacity)
	name := service.archive.listFiles()[0].getName()
	content, err := vfs.ReadFile(config.FS, name)
	if err != nil {
		t.Fatal(err)
	}
	return service, content, func(t testing.TB, replacement []byte) *Service {
		if err := vfs.ReplaceFile(config.FS, name, replacement); err != nil {
			t.Fatal(err)
		}
		return newIdleService(t, config)
	}
}

func TestArchiveLoadsWithoutItsTrailer(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{
		"format version 1": func(content []byte) []byte {
			binary.BigEndian.PutUint32(content, 1)
			return content[:len(content)-archiveTrailerSize]
		},
		"damaged trailer": func(content []byte) []byte {
			content[len(content)-100]++
			return content
		},
	} {
		service, content, restart := newArchiveFixture(t)
		restarted := restart(t, change(content))
		restarted.scrubArchive()
		if restarted.getTombstoneDigest() != service.getTombstoneDigest() {
			t.Errorf("%s: %d tombstones after a restart, expected the same %d", name, len(restarted.table.tombstones.listVersions()), 2*archiveFileCapacity)
		}
	}
}

func TestSaveAfterAnEarlyArchivingDropsTheOldRecords(t *testing.T) {
	config := newIdleConfigOn(t, memfs.New(1))
	service := newIdleService(t, config)
	for _, state := range []identity.State{identity.StateActive, identity.StateDeparted} {
		for index := range 2 * archiveFileCapacity {
			member := newUnsignedMember(index, 1)
			member.State, member.Reach = state, nil
			service.storeMember(member)
		}
		if archiveErr, saveErr := service.state.archiveTombstones(), service.state.saveChanges(); archiveErr != nil || saveErr != nil {
			t.Fatal(archiveErr, saveErr)
		}
	}
	if count := newIdleService(t, config).GetStanding().ActiveCount; count != 1 {
		t.Errorf("%d members are active after a restart, expected only the founder", count)
	}
}

func FuzzArchiveFile(f *testing.F) {
	_, content, restart := newArchiveFixture(f)
	f.Add(uint32(20), []byte{0xff}, uint32(0))
	f.Add(uint32(0), []byte{}, uint32(100_000))
	f.Fuzz(func(t *testing.T, offset uint32, patch []byte, truncatedCount uint32) {
		changed := append([]byte{}, content...)
		copy(changed[int(offset)%len(changed):], patch)
		service := restart(t, changed[:len(changed)-int(truncatedCount)%len(changed)])
		service.scrubArchive()
		for _, version := range service.table.tombstones.listVersions() {
			if member := service.findByVersion(version); member != nil && computeTombstoneVersion(member) != version {
				t.Fatalf("findByVersion(%x) returned another tombstone", version)
			}
		}
	})
}
