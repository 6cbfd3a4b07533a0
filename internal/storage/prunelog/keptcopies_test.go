package prunelog

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// keptCopy is the result of one leave of testPruner. The download of a file with failingName fails.
type keptCopy struct {
	manifest    client.PruneLogListing
	files       map[string][]byte
	failingName string
}

func formatDraftName(index uint32) string { return fileID{chain: 7, index: index}.formatName() }

func newKeptCopy(incarnation uint64, log signedLog) keptCopy {
	kept := keptCopy{manifest: client.PruneLogListing{Incarnation: &incarnation}, files: map[string][]byte{}}
	for _, entries := range log {
		content := bytes.Join(entries, nil)
		name := must(parseFile("", content)).header.id.formatName()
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
	*forkedDraft.files[2][4].intent = newIntent(100, draftKeyCount)
	otherDraft.headers[0].id.chain = 8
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
				readErr := ReadDeletions([]string{mirror}, func(Deletion) error { deletionCount++; return nil })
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

func TestCopyWithoutManifestGetsANotice(t *testing.T) {
	current := newKeptCopy(0, newDraft().sign())
	for expectedCount, kept := range []keptCopy{current, {files: current.files}} {
		if census, reported := fetchKeptCopies(t, t.TempDir(), &leftPruner, kept); reported != nil || census.UnverifiableCount != expectedCount {
			t.Errorf("the fetch reported %v with %+v, expected UnverifiableCount %d", reported, census, expectedCount)
		}
	}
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

func TestTruncatedCopyWithoutManifestIsIncomplete(t *testing.T) {
	log := newDraft().sign()
	tornFiles, lastName := newKeptCopy(0, log).files, formatDraftName(uint32(len(log)-1))
	tornFiles[lastName] = tornFiles[lastName][:headerEnd+entryOverhead]
	for name, files := range map[string]map[string][]byte{"within an entry": tornFiles, "between files": newKeptCopy(0, log[:len(log)-1]).files} {
		mirror := t.TempDir()
		for range 2 {
			if _, reported := fetchKeptCopies(t, mirror, &leftPruner, keptCopy{files: files}); !errors.Is(reported, ErrIncomplete) {
				t.Errorf("%s: the fetch reported %v, expected %v", name, reported, ErrIncomplete)
			}
		}
		if _, reported := fetchKeptCopies(t, mirror, &leftPruner, keptCopy{files: files}, keptCopy{files: newKeptCopy(0, log).files}); reported != nil {
			t.Errorf("%s: the fetch reported %v, although another copy is complete", name, reported)
		}
	}
}

func TestRevocationDoesNotHideATruncatedCopy(t *testing.T) {
	log, revoked := newDraft().sign(), client.Member{State: client.StateRevoked}
	truncated, earlierLeave := keptCopy{files: newKeptCopy(0, log[:1]).files}, keptCopy{files: newKeptCopy(0, signedLog{log[0], log[1][:1+2]}).files}
	if _, reported := fetchKeptCopies(t, t.TempDir(), &revoked, truncated); !errors.Is(reported, ErrIncomplete) {
		t.Errorf("the fetch reported %v, expected %v", reported, ErrIncomplete)
	}
	for _, kept := range []keptCopy{truncated, earlierLeave} {
		mirror := t.TempDir()
		for _, next := range []keptCopy{newKeptCopy(0, log[:2]), kept} {
			if _, reported := fetchKeptCopies(t, mirror, &revoked, next); reported != nil {
				t.Errorf("the fetch reported %v, although the mirror has later entries than the copy", reported)
			}
		}
	}
}

// See journal/bugs/truncated-log-without-a-manifest.md.
func TestKnownBugCopyTruncatedBetweenEntriesPasses(t *testing.T) {
	log, mirror := newDraft().sign(), t.TempDir()
	truncated := keptCopy{files: newKeptCopy(0, signedLog{log[0], log[1][:1+2]}).files}
	_, reported := fetchKeptCopies(t, mirror, &leftPruner, truncated)
	if reported != nil && !errors.Is(reported, ErrIncomplete) {
		t.Fatalf("the fetch reported %v, expected nil or %v", reported, ErrIncomplete)
	}
	var symptom error
	if reported == nil {
		symptom = errors.New("the fetch accepted a copy without a manifest that lacks the last entries")
	}
	knownbug.Expect(t, "truncated-log-without-a-manifest", symptom)
}

// See journal/bugs/truncated-copy-of-a-second-leave.md.
func TestKnownBugTruncatedCopyOfASecondLeavePasses(t *testing.T) {
	log := newDraft().sign()
	earlier, truncated := newKeptCopy(0, signedLog{log[0], log[1][:1+2]}), keptCopy{files: newKeptCopy(0, log[:1]).files}
	for name, testCase := range map[string]struct {
		pruner         client.Member
		mirrored, kept []keptCopy
	}{
		"longer mirror of a revoked node": {pruner: client.Member{State: client.StateRevoked}, mirrored: []keptCopy{earlier}},
		"longer copy of the first leave":  {pruner: client.Member{State: client.StateDeparted, Incarnation: 2}, kept: []keptCopy{{files: earlier.files}}},
	} {
		t.Run(name, func(t *testing.T) {
			if _, reported := fetchKeptCopies(t, t.TempDir(), &testCase.pruner, truncated); !errors.Is(reported, ErrIncomplete) {
				t.Fatalf("the fetch of only the truncated copy reported %v, expected %v", reported, ErrIncomplete)
			}
			mirror := t.TempDir()
			for _, kept := range testCase.mirrored {
				_, reported := fetchKeptCopies(t, mirror, &testCase.pruner, kept)
				requireNoError(t, reported)
			}
			var symptom error
			if _, reported := fetchKeptCopies(t, mirror, &testCase.pruner, append(testCase.kept, truncated)...); reported == nil {
				symptom = errors.New("the fetch reported no failure, although neither the mirror nor a member has the log's last file")
			}
			knownbug.Expect(t, "truncated-second-leave", symptom)
		})
	}
}
