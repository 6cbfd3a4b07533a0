package membership

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

func TestArchivedTombstoneSupersedesAnOldRecord(t *testing.T) {
	const tombstoneCount = 3 * archiveFileCapacity
	config := newIdleConfig(t)
	service := newIdleService(t, config)
	addTombstones(t, service, 0, tombstoneCount)
	if count := len(service.ListMembers()); count != 1+archiveFileCapacity {
		t.Errorf("the table has %d records, expected the founder and %d tombstones", count, archiveFileCapacity)
	}
	countCorrections := func() int {
		oldRecords := make([]identity.Member, tombstoneCount)
		for index := range oldRecords {
			oldRecords[index] = *newUnsignedMember(index, 1)
		}
		newer, _ := service.merge(oldRecords, originPushed, nil) // Records without a tombstone fail their signature check.
		for _, member := range newer {
			if member.GetState() != identity.StateDeparted {
				t.Fatalf("the correction of %s has state %s, expected departed", member.Position(), member.GetState())
			}
		}
		return len(newer)
	}
	if service = newIdleService(t, config); countCorrections() != tombstoneCount {
		t.Errorf("after a restart, %d of %d old records are corrected", countCorrections(), tombstoneCount)
	}

	name := service.archive.listFiles()[0].getName()
	content, err := vfs.ReadFile(config.FS, name)
	if err != nil {
		t.Fatal(err)
	}
	content[len(content)-archiveTrailerSize-1]++
	if err := vfs.ReplaceFile(config.FS, name, content); err != nil {
		t.Fatal(err)
	}
	if count := countCorrections(); count != tombstoneCount-1 {
		t.Errorf("with one damaged byte, %d old records are corrected, expected %d", count, tombstoneCount-1)
	}
	service = newIdleService(t, config)
	for range service.archive.listFiles() {
		service.scrubArchive()
	}
	if versionCount := len(service.table.tombstones.listVersions()); versionCount != tombstoneCount-1 {
		t.Errorf("after a restart and a scrub with one damaged byte, the digest covers %d tombstones, expected %d", versionCount, tombstoneCount-1)
	}
}

func TestOnlyDistantChangesAreDeferred(t *testing.T) {
	service := newIdleService(t, newIdleConfig(t))
	for index := range 200 {
		service.storeMember(newUnsignedMember(index, 1))
	}
	service.publishView()
	view, deferredCount := service.GetStanding().View, 0
	isNearby := map[*identity.Member]bool{}
	for cell := range view.Ring.SplitCells(view.Responsibility) {
		for _, member := range append(view.ListNearby(cell.Range.First, cell.Group), view.ListNearby(cell.Range.Last, cell.Group)...) {
			isNearby[member] = true
		}
	}
	for _, member := range view.members {
		if member == view.Self {
			continue
		}
		changed := *member
		changed.Sequence++
		changed.Signature[0]++
		service.storeMembers([]*identity.Member{&changed}, originPulled)
		if service.GetStanding().GetMember(member.Position()) != &changed {
			if deferredCount++; isNearby[member] {
				t.Errorf("the change of nearby member %s was deferred", member.Position())
			}
		}
		if service.flushView(); service.GetStanding().GetMember(member.Position()) != &changed {
			t.Errorf("the change of member %s is missing after flushView", member.Position())
		}
	}
	if deferredCount < 100 {
		t.Errorf("%d of 200 changes were deferred, expected at least 100", deferredCount)
	}
}
