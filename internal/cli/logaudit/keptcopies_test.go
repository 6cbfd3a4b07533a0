package logaudit

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// keptCopy is the result of one leave of testPruner. The download of a file with failingName fails.
type keptCopy struct {
	manifest    client.PruneLogListing
	files       map[string][]byte
	failingName string
}

func formatDraftName(index uint32) string {
	return prunelog.FileID{Chain: 7, Index: index}.FormatName()
}

func newKeptCopy(incarnation uint64, log signedLog) keptCopy {
	kept := keptCopy{manifest: client.PruneLogListing{Incarnation: &incarnation}, files: map[string][]byte{}}
	for _, entries := range log {
		content := bytes.Join(entries, nil)
		name := findFileName(content)
		kept.files[name] = content
		kept.manifest.ExpectedFiles = append(kept.manifest.ExpectedFiles, client.PruneLogFile{Name: name, Size: int64(len(content)), Digest: record.ComputeKey(content)})
	}
	return kept
}

// fetchKeptCopies runs FetchAll on a network whose only keeper has copies. The gateway does not list testPruner if pruner is nil.
func fetchKeptCopies(t *testing.T, directory string, pruner *client.Member, copies ...keptCopy) (census Census, reported error) {
	position, members := testPruner.certificate.Position, []client.Member{{State: client.StateActive}}
	if pruner != nil {
		members = append(members, *pruner)
		members[1].Position = position
	}
	findCopy := func(r *http.Request) keptCopy { return copies[must(record.ParseKey(r.FormValue("id")))[1]] }
	routes := http.NewServeMux()
	routes.HandleFunc("/v1/members", func(w http.ResponseWriter, _ *http.Request) {
		must(w.Write(must(json.Marshal(map[string]any{"members": members}))))
	})
	routes.HandleFunc("/v1/members/"+members[0].Position.String()+"/prune-log", func(w http.ResponseWriter, r *http.Request) {
		var listing client.PruneLogListing
		for index := range copies {
			listing.Kept = append(listing.Kept, client.KeptLog{Pruner: position, Sender: position, ID: record.Key{1, byte(index)}})
		}
		if r.URL.Query().Has("id") {
			kept := findCopy(r)
			listing = kept.manifest
			for _, name := range slices.Sorted(maps.Keys(kept.files)) {
				listing.Files = append(listing.Files, client.PruneLogFile{Name: name, Size: int64(len(kept.files[name]))})
			}
		}
		must(w.Write(must(json.Marshal(listing))))
	})
	routes.HandleFunc("/v1/members/{position}/prune-log/{name}", func(w http.ResponseWriter, r *http.Request) {
		if kept := findCopy(r); kept.failingName == r.PathValue("name") {
			w.WriteHeader(http.StatusNotFound)
		} else {
			must(w.Write(kept.files[r.PathValue("name")]))
		}
	})
	routes.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	server := httptest.NewServer(routes)
	defer server.Close()
	census, err := must(OpenMirror(directory)).FetchAll(t.Context(), must(client.New(server.URL)), func(failure error) { reported = errors.Join(reported, failure) })
	requireNoError(t, err)
	return census, reported
}

func TestFetchAllComparesCopiesWithManifests(t *testing.T) {
	log, forkedDraft, otherDraft := newDraft().sign(), newDraft(), newDraft()
	forkedDraft.seeds[2][2] = 100
	otherDraft.chain = 8
	first, last, forked := newKeptCopy(1, log[:1]), newKeptCopy(2, log), newKeptCopy(1, forkedDraft.sign())
	zeroed, unreadable := newKeptCopy(2, log), newKeptCopy(2, log)
	content := zeroed.files[formatDraftName(2)]
	clear(content[len(content)-len(log[2][len(log[2])-1])-len(log[2][len(log[2])-2]):])
	unreadable.failingName = formatDraftName(2)
	for _, testCase := range []struct {
		name               string
		copies             []keptCopy
		expected           error
		expectedBatchCount int
	}{
		{"two leaves", []keptCopy{first, last}, nil, 9},
		{"only the earlier leave", []keptCopy{first}, ErrDiscarded, 3},
		{"only an empty directory", []keptCopy{{}}, ErrDiscarded, 0},
		{"fork of equal size", []keptCopy{forked, last}, ErrRewritten, 10},
		{"manifest of a prefix", []keptCopy{{manifest: first.manifest}, last}, nil, 9},
		{"manifest of a fork", []keptCopy{{manifest: forked.manifest}, last}, ErrIncomplete, 9},
		{"manifest of another chain", []keptCopy{{manifest: newKeptCopy(1, otherDraft.sign()[:1]).manifest}, last}, ErrIncomplete, 9},
		{"manifest of an expired file", []keptCopy{{manifest: first.manifest}, newKeptCopy(2, log[1:])}, nil, 6},
		{"archived file between two leaves", []keptCopy{first, newKeptCopy(2, log[2:])}, nil, 3},
		{"zeroed tail in one copy", []keptCopy{zeroed, last}, nil, 9},
		{"zeroed tail in every copy", []keptCopy{zeroed}, ErrIncomplete, 8},
		{"unreadable file", []keptCopy{unreadable}, ErrIncomplete, 6},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			mirror := t.TempDir()
			for range 2 {
				_, reported := fetchKeptCopies(t, mirror, &client.Member{State: client.StateDeparted, Incarnation: 2}, testCase.copies...)
				deletionCount := 0
				readErr := prunelog.ReadDeletions([]string{mirror}, func(prunelog.Deletion) error { deletionCount++; return nil })
				if !errors.Is(reported, testCase.expected) || deletionCount != testCase.expectedBatchCount*draftKeyCount {
					t.Fatalf("the fetch reported %v and saved %d deletions (error %v), expected %v and %d batches", reported, deletionCount, readErr, testCase.expected, testCase.expectedBatchCount)
				}
				if _, err := verifyPaths(mirror); err != nil && reported == nil {
					t.Fatalf("Verify returned %v after a successful fetch", err)
				}
			}
		})
	}
}

func TestMirrorRecordsStateOfUnlistedNode(t *testing.T) {
	whole, leaver := newKeptCopy(2, newDraft().sign()), client.Member{State: client.StateDeparted, Incarnation: 2}
	for name, testCase := range map[string]struct {
		pruner   client.Member
		copies   []keptCopy
		expected error
	}{
		"fetched whole": {leaver, []keptCopy{whole}, nil},
		"never fetched": {leaver, nil, ErrDiscarded},
		"evicted":       {evictedPruner, nil, nil},
	} {
		mirror := writeLogAtLeave(t)
		_, listedErr := fetchKeptCopies(t, mirror, &testCase.pruner, testCase.copies...)
		if _, unlistedErr := fetchKeptCopies(t, mirror, nil); !errors.Is(listedErr, testCase.expected) || !errors.Is(unlistedErr, testCase.expected) {
			t.Errorf("%s: the fetches reported %v and %v, expected %v", name, listedErr, unlistedErr, testCase.expected)
		}
	}
}

func TestFailedDownloadFromEarlierLeaveLeavesNoGap(t *testing.T) {
	log, mirror := newDraft().sign(), t.TempDir()
	first := newKeptCopy(1, signedLog{log[0], log[1][:1+2]})
	for _, first.failingName = range []string{formatDraftName(1), ""} {
		if _, reported := fetchKeptCopies(t, mirror, nil, first, newKeptCopy(2, log[2:])); (reported == nil) != (first.failingName == "") {
			t.Errorf("with failingName %q, the fetch reported %v", first.failingName, reported)
		}
	}
	_, err := verifyPaths(mirror)
	requireNoError(t, err)
}

func TestEvictedMemberWithFailedDiskIsReported(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/members" {
			must(w.Write(must(json.Marshal(map[string][]client.Member{"members": {evictedPruner}}))))
		} else {
			w.WriteHeader(http.StatusInternalServerError)
		}
	}))
	defer server.Close()
	failureCount := 0
	if _, err := must(OpenMirror(t.TempDir())).FetchAll(t.Context(), must(client.New(server.URL)), func(error) { failureCount++ }); err != nil || failureCount != 1 {
		t.Errorf("FetchAll returned %v and reported %d failures, expected 1", err, failureCount)
	}
}

func TestFetchAllAsksEveryRecentlyEvictedMember(t *testing.T) {
	for _, testCase := range []struct{ recentCount, oldCount, expectedCount int }{{600, 100, 600}, {10, 300, prunelog.MaxEvictedCount}} {
		var members []client.Member
		for index := range testCase.recentCount + testCase.oldCount {
			member := client.Member{Position: placement.Position{byte(index >> 8), byte(index)}, State: client.StateDeparted, EvictedSecondsAgo: new(int64(index))}
			if index >= testCase.recentCount {
				*member.EvictedSecondsAgo += int64(prunelog.MinRetention.Seconds())
			}
			members = append(members, member)
		}
		var askedCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/members" {
				must(w.Write(must(json.Marshal(map[string][]client.Member{"members": members}))))
			} else {
				askedCount.Add(1)
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		_, err := must(OpenMirror(t.TempDir())).FetchAll(t.Context(), must(client.New(server.URL)), func(err error) { t.Error(err) })
		if server.Close(); err != nil || askedCount.Load() != int64(testCase.expectedCount) {
			t.Errorf("%+v: FetchAll returned %v and asked %d members", testCase, err, askedCount.Load())
		}
	}
}

func TestCopyWithoutManifestFailsTheFetch(t *testing.T) {
	log := newDraft().sign()
	stripManifest := func(log signedLog) keptCopy { return keptCopy{files: newKeptCopy(0, log).files} }
	firstLeave, torn := signedLog{log[0], log[1][:1+2]}, stripManifest(log)
	torn.files[formatDraftName(2)] = torn.files[formatDraftName(2)][:firstIntentOffset]
	revoked, secondLeaver := client.Member{State: client.StateRevoked}, client.Member{State: client.StateDeparted, Incarnation: 2}
	for name, testCase := range map[string]struct {
		pruner         client.Member
		mirrored, kept []keptCopy
	}{
		"whole":                           {leftPruner, nil, []keptCopy{stripManifest(log)}},
		"truncated within an entry":       {leftPruner, nil, []keptCopy{torn}},
		"truncated between entries":       {leftPruner, nil, []keptCopy{stripManifest(firstLeave)}},
		"truncated between files":         {leftPruner, nil, []keptCopy{stripManifest(log[:2])}},
		"revoked node":                    {revoked, nil, []keptCopy{stripManifest(log[:1])}},
		"longer mirror of a revoked node": {revoked, []keptCopy{newKeptCopy(0, firstLeave)}, []keptCopy{stripManifest(log[:1])}},
		"longer copy of the first leave":  {secondLeaver, nil, []keptCopy{stripManifest(firstLeave), stripManifest(log[:1])}},
	} {
		t.Run(name, func(t *testing.T) {
			mirror := t.TempDir()
			for _, kept := range testCase.mirrored {
				_, reported := fetchKeptCopies(t, mirror, &testCase.pruner, kept)
				requireNoError(t, reported)
			}
			for range 2 {
				_, reported := fetchKeptCopies(t, mirror, &testCase.pruner, testCase.kept...)
				if !errors.Is(reported, ErrNoManifest) || len(listFiles(mirror)) < len(testCase.kept[0].files) {
					t.Errorf("the fetch reported %v and saved %v, expected ErrNoManifest and every kept file", reported, listFiles(mirror))
				}
			}
			_, reported := fetchKeptCopies(t, mirror, &testCase.pruner, append(testCase.kept, newKeptCopy(2, log))...)
			requireNoError(t, reported)
		})
	}
}

func TestFinalMarkerOfACopyWithoutManifestIsReset(t *testing.T) {
	mirror, kept := t.TempDir(), keptCopy{files: newKeptCopy(0, newDraft().sign()).files}
	writeFile(t, filepath.Join(mirror, marker{kind: markerFinal, position: testPruner.certificate.Position}.formatName()), nil)
	_, listedErr := fetchKeptCopies(t, mirror, &leftPruner, kept)
	_, expiredErr := fetchKeptCopies(t, mirror, &leftPruner)
	if !errors.Is(listedErr, ErrNoManifest) || !errors.Is(expiredErr, ErrDiscarded) {
		t.Errorf("the fetches reported %v and %v, expected ErrNoManifest and ErrDiscarded", listedErr, expiredErr)
	}
}
