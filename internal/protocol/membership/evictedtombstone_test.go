package membership

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestArchivedEvictionSupersedesAnOldRecord(t *testing.T) {
	const activeCount, evictedCount = 400, 3 * archiveFileCapacity
	config := newIdleConfig(t)
	service := newIdleService(t, config)
	for index := range activeCount {
		service.storeMember(newUnsignedMember(evictedCount+index, 1))
	}
	oldRecords := make([]identity.Member, evictedCount)
	for index := range oldRecords {
		oldRecords[index] = *newUnsignedMember(index, 1)
		service.storeMember(forgeEviction(oldRecords[index]))
	}
	service.publishView()
	if err := service.SaveTable(); err != nil {
		t.Fatal(err)
	}
	archivedCount, view := 0, service.GetStanding().View
	for index := range oldRecords {
		if member := &oldRecords[index]; service.FindMember(member.Position()) == nil {
			if archivedCount++; view.isInNeighborhood(member) {
				t.Fatalf("the tombstone of nearby member %s is archived, expected it in the table", member.Position())
			}
		}
	}
	if archivedCount != archiveFileCapacity {
		t.Fatalf("%d tombstones are archived, expected %d", archivedCount, archiveFileCapacity)
	}
	newer, _ := newIdleService(t, config).merge(oldRecords, originPushed, nil) // Records without a tombstone fail their signature check.
	if len(newer) != evictedCount {
		t.Errorf("after a restart, %d of %d old records are corrected", len(newer), evictedCount)
	}
	for _, member := range newer {
		if len(member.Evictions) == 0 {
			t.Fatalf("the correction of %s has no eviction votes", member.Position())
		}
	}
}
