package membership

import (
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestArchiveOfAReleaseMovesIntoTheTable(t *testing.T) {
	fs, content := memfs.New(1), fakemember.EncodeArchiveFile(t)
	content[len(content)-1]++
	config := newIdleConfigOn(t, fs)
	service, returned := newIdleService(t, config), fakemember.NewUnsigned(0, 1)
	returned.Incarnation++
	service.storeMember(returned)
	if err := service.SaveTable(); err != nil {
		t.Fatal(err)
	}
	if err := vfs.ReplaceFile(fs, "membership/tombstones-0000000000", content); err != nil {
		t.Fatal(err)
	}
	config = newIdleConfigOn(t, fs)
	oldRecords := make([]identity.Member, fakemember.ArchivedMemberCount)
	for index := range oldRecords {
		oldRecords[index] = *fakemember.NewUnsigned(index, 1)
	}
	for _, moment := range []string{"at the first start", "after the migration"} {
		service = newIdleService(t, config)
		newer, _ := service.merge(oldRecords, originPushed, nil) // The record without a tombstone fails its signature check.
		if len(newer) != fakemember.ArchivedMemberCount-1 || !service.FindMember(returned.Position()).IsPresent() {
			t.Errorf("%s, %d old records are corrected, expected all but the damaged one, and the returned member", moment, len(newer))
		}
		if err := service.state.SaveChanges(); err != nil {
			t.Fatal(err)
		}
		names, err := fs.List(statefile.Directory)
		if err != nil || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "tombstones-") }) {
			t.Errorf("%s, a save leaves the files %v with error %v, expected no archive", moment, names, err)
		}
	}
}
