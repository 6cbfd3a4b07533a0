package logkeeper

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// storeCopy offers a log whose file has the content announced, and sends content.
func storeCopy(s *Service, sender placement.Position, incarnation uint64, announced, content string) api.KeptLog {
	offer := newOffer(placement.Position{}, int64(len(announced)))
	offer.Incarnation, offer.Files[0].Digest = &incarnation, record.ComputeKey([]byte(announced))
	s.HandleOffer(sender, offer)
	s.HandleKeep(sender, &wire.KeepLog{ID: getOfferID(offer), Name: testFileName}, []byte(content))
	return api.KeptLog{Sender: sender, ID: getOfferID(offer)}
}

func TestForkedLogsAreStoredSeparatelyInOrderOfLeave(t *testing.T) {
	s, _ := startKeeper(t, 1<<30, 0)
	s.CountMissingDeletions = func() (int64, error) { return 0, nil }
	expected := []string{"abc", "abd", "ae", "afgh"}
	for index, content := range expected {
		storeCopy(s, placement.Position{}, uint64(index), content, content)
	}
	listing, err := wire.Decode[api.PruneLogListing](s.HandleList(&wire.ListLog{}))
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, log := range listing.Kept {
		actual = append(actual, string(s.HandleRead(&wire.LogChunk{Log: &log, Name: testFileName}).Body))
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the copies have %q, expected %q", actual, expected)
	}
}

func TestIntactCopyIsPassedOnFirst(t *testing.T) {
	s, _ := startKeeper(t, 1<<30, 0)
	forged, damaged := storeCopy(s, placement.Position{1}, 1, "abc", "xyz"), storeCopy(s, placement.Position{}, 1, "abc", "abd")
	intact := storeCopy(s, placement.Position{2}, 1, "abc", "abc")
	if actual, expected := s.HandOver.orderCopies([]api.KeptLog{forged, damaged, intact}), []api.KeptLog{intact, damaged, forged}; !slices.Equal(actual, expected) {
		t.Errorf("orderCopies() = %v, expected %v", actual, expected)
	}
}

func TestCopyThatLostItsManifestIsNotListed(t *testing.T) {
	s, _ := startKeeper(t, 1<<30, 0)
	log := storeCopy(s, placement.Position{}, 1, "abc", "a")
	if err := s.FS.Remove(path.Join(getLogDirectory(&log), manifestFile)); err != nil {
		t.Fatal(err)
	}
	if status := wire.Status(s.HandleList(&wire.ListLog{Log: &log}).Kind); status == wire.StatusOK {
		t.Errorf("the listing has status %q, expected an error", status)
	}
}

// unmountedFS lists files through an open descriptor, but finds none by its path.
type unmountedFS struct{ vfs.FS }

func (unmountedFS) Stat(string) (vfs.FileInfo, error) { return vfs.FileInfo{}, fs.ErrNotExist }

func TestUnmountedLogIsNotListedAsEmpty(t *testing.T) {
	s, _ := startKeeper(t, 1<<30, 0)
	log := storeCopy(s, placement.Position{}, 1, "abc", "abc")
	s.FS = unmountedFS{s.FS}
	if status := wire.Status(s.HandleList(&wire.ListLog{Log: &log}).Kind); status != wire.StatusDiskFailed {
		t.Errorf("the listing has status %q, expected %q", status, wire.StatusDiskFailed)
	}
}

func TestOwnListingHasTheDigestOfTheNewestFile(t *testing.T) {
	s, _ := startKeeper(t, 1<<30, 0)
	s.CountMissingDeletions = func() (int64, error) { return 0, nil }
	expected := []api.PruneLogFile{{Name: testFileName, Size: 3}, {Name: "0000000001-0000000000000007.log", Size: 3, Digest: record.ComputeKey([]byte("abc"))}}
	for _, file := range expected {
		if err := errors.Join(s.FS.MakeDirectory(prunelog.Directory), vfs.ReplaceFile(s.FS, path.Join(prunelog.Directory, file.Name), []byte("abc"))); err != nil {
			t.Fatal(err)
		}
	}
	if listing, err := wire.Decode[api.PruneLogListing](s.HandleList(&wire.ListLog{})); err != nil || !slices.Equal(listing.Files, expected) {
		t.Errorf("the listing is %+v (error %v), expected the files %v", listing, err, expected)
	}
}
