package logaudit

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// auditedNetwork is testPruner and the members that keep its log.
type auditedNetwork struct {
	// pruner has the state of testPruner, and ownDirectory its log while it is present.
	pruner       client.Member
	ownDirectory string
	// keptDirectories has the copy of each keeper, in order of incarnation. The listing of an empty path fails.
	keptDirectories []string
	missingCount    int64
	accepted        prunelog.AcceptedLosses
}

var (
	leftPruner    = client.Member{State: client.StateDeparted}
	evictedPruner = client.Member{State: client.StateDeparted, EvictedSecondsAgo: new(int64(1))}
)

// fetchAll fetches the network's logs into directory, and returns the reported failures.
func (n auditedNetwork) fetchAll(t *testing.T, directory string) (census Census, reported error) {
	n.pruner.Position, n.pruner.Incarnation = testPruner.certificate.Position, uint64(max(0, len(n.keptDirectories)-1))
	incarnations := map[string]uint64{}
	members, directories := []client.Member{n.pruner}, map[string]string{n.pruner.Position.String(): n.ownDirectory}
	for index, kept := range n.keptDirectories {
		position := placement.Position{31: byte(index)}
		members, directories[position.String()] = append(members, client.Member{Position: position, State: client.StateActive}), kept
		incarnations[position.String()] = uint64(index)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("/v1/members", func(w http.ResponseWriter, _ *http.Request) {
		must(w.Write(must(json.Marshal(map[string][]client.Member{"members": members}))))
	})
	routes.HandleFunc("/v1/members/{position}/prune-log", func(w http.ResponseWriter, r *http.Request) {
		listing, served := client.PruneLogListing{}, directories[r.PathValue("position")]
		switch isKept := r.URL.Query().Has("pruner"); {
		case !isKept && r.PathValue("position") != n.pruner.Position.String():
			listing.Kept = []client.KeptLog{{Pruner: n.pruner.Position, Sender: n.pruner.Position}}
		case served == "":
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			for _, path := range listFiles(served) {
				listing.Files = append(listing.Files, client.PruneLogFile{Name: filepath.Base(path), Size: must(os.Stat(path)).Size()})
			}
			if listing.MissingCount = n.missingCount; isKept {
				listing.ExpectedFiles = listing.Files
				listing.Incarnation = new(incarnations[r.PathValue("position")])
			}
		}
		must(w.Write(must(json.Marshal(listing))))
	})
	routes.HandleFunc("/v1/members/{position}/prune-log/{name}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFile(w, r, filepath.Join(directories[r.PathValue("position")], r.PathValue("name")))
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	mirror := must(OpenMirror(directory))
	mirror.AcceptedLosses = n.accepted
	census, err := mirror.FetchAll(t.Context(), must(client.New(server.URL)), func(failure error) { reported = errors.Join(reported, failure) })
	requireNoError(t, err)
	return census, reported
}

// requireAudit requires that a fetch into directory reports nothing, and that the result is valid with expectedBatchCount batches.
func (n auditedNetwork) requireAudit(t *testing.T, directory string, expectedBatchCount int) Census {
	t.Helper()
	census, reported := n.fetchAll(t, directory)
	report, err := verifyPaths(directory)
	if reported != nil || err != nil || report.DeletionCount != int64(expectedBatchCount*draftKeyCount) {
		t.Errorf("the fetch reported %v, and Verify returned %v with %d deletions; expected no error and %d", reported, err, report.DeletionCount, expectedBatchCount*draftKeyCount)
	}
	return census
}

// writeLogAtLeave returns a directory with the draft's log as it was in the middle of its second file.
func writeLogAtLeave(t *testing.T) string {
	log := newDraft().sign()[:2]
	log[1] = log[1][:1+2]
	return log.writeTo(t, t.TempDir())
}

func TestCopyFromEarlierLeaveAccusesNoEvictedNode(t *testing.T) {
	mirror, kept := newDraft().sign().writeTo(t, t.TempDir()), []string{writeLogAtLeave(t)}
	if census := (auditedNetwork{pruner: evictedPruner, keptDirectories: kept}).requireAudit(t, mirror, 9); len(census.Outdated) != 1 || census.LeaverCount != 0 {
		t.Errorf("the census is %+v, expected one outdated copy and no leaver", census)
	}
	if _, reported := (auditedNetwork{pruner: leftPruner, keptDirectories: kept}).fetchAll(t, mirror); !errors.Is(reported, ErrRewritten) {
		t.Errorf("a leaver that handed over less than was fetched got the report %v, expected ErrRewritten", reported)
	}
}

func TestCopyFromEarlierLeaveDoesNotReplaceArchivedFiles(t *testing.T) {
	remaining := newDraft().sign()
	remaining[0], remaining[1] = nil, nil
	directory := remaining.writeTo(t, t.TempDir())
	for _, network := range []auditedNetwork{
		{pruner: client.Member{State: client.StateActive}, ownDirectory: directory, keptDirectories: []string{writeLogAtLeave(t)}},
		{pruner: leftPruner, keptDirectories: []string{writeLogAtLeave(t), directory}},
	} {
		network.requireAudit(t, t.TempDir(), 3)
		network.requireAudit(t, newDraft().sign().writeTo(t, t.TempDir()), 9)
	}
}

func TestIntactKeptCopyReplacesDamagedOne(t *testing.T) {
	intact, damaged, mirror := newDraft().sign().writeTo(t, t.TempDir()), newDraft().sign().writeTo(t, t.TempDir()), t.TempDir()
	path := listFiles(damaged)[1]
	content := must(os.ReadFile(path))
	content[firstIntentOffset] ^= 1
	writeFile(t, path, content)
	for _, kept := range [][]string{{damaged, intact}, {intact, damaged}, {"", intact}} {
		auditedNetwork{pruner: leftPruner, keptDirectories: kept}.requireAudit(t, t.TempDir(), 9)
	}
	_, reported := auditedNetwork{pruner: leftPruner, keptDirectories: []string{damaged}}.fetchAll(t, mirror)
	if _, err := verifyPaths(mirror); reported != nil || err == nil {
		t.Errorf("with only a damaged copy, the fetch reported %v and Verify %v, expected an error of Verify alone", reported, err)
	}
	auditedNetwork{pruner: leftPruner, keptDirectories: []string{damaged, intact}}.requireAudit(t, mirror, 9)
	if _, reported := (auditedNetwork{pruner: leftPruner, keptDirectories: []string{""}}).fetchAll(t, mirror); reported == nil {
		t.Error("the fetch reported nothing although no keeper listed its copy")
	}
}

func TestLeaversMissingDeletionsAreReported(t *testing.T) {
	network := auditedNetwork{pruner: leftPruner, keptDirectories: []string{t.TempDir()}, missingCount: 1}
	if _, reported := network.fetchAll(t, t.TempDir()); !errors.Is(reported, ErrDiscarded) {
		t.Errorf("the fetch reported %v, expected ErrDiscarded", reported)
	}
}

func TestVanishedLogOfLeaverIsReported(t *testing.T) {
	mirror := writeLogAtLeave(t)
	if _, reported := (auditedNetwork{pruner: leftPruner}).fetchAll(t, mirror); !errors.Is(reported, ErrDiscarded) {
		t.Errorf("without a kept copy the fetch reported %v, expected ErrDiscarded", reported)
	}
	auditedNetwork{pruner: evictedPruner}.requireAudit(t, mirror, 3)
	auditedNetwork{pruner: leftPruner, keptDirectories: []string{newDraft().sign().writeTo(t, t.TempDir())}}.requireAudit(t, mirror, 9)
	_, reported := fetchKeptCopies(t, mirror, &leftPruner) // The keeper is still a member, and its copy has expired.
	if report, err := verifyPaths(mirror); reported != nil || err != nil || report.DeletionCount != 9*draftKeyCount {
		t.Errorf("the fetch reported %v, and Verify returned %v with %d deletions; expected no error and %d", reported, err, report.DeletionCount, 9*draftKeyCount)
	}
}

func TestForkedLogShowsBothBranches(t *testing.T) {
	mirror := t.TempDir()
	for _, seeds := range [][]int{{0}, {0, 1}, {0, 2}, {0, 2, 3}, {0, 2, 3, 4}} {
		served := newDraft()
		served.seeds[0] = seeds
		_, err := fetchLog(t, testPruner, serveDirectory(t, signedLog{served.sign()[0][:2+2*len(seeds)]}.writeTo(t, t.TempDir())), mirror)
		if err != nil && !errors.Is(err, ErrRewritten) {
			t.Fatal(err)
		}
	}
	deletionCount := 0
	err := prunelog.ReadDeletions([]string{mirror}, func(prunelog.Deletion) error { deletionCount++; return nil })
	if err == nil || deletionCount != 5*draftKeyCount || len(listFiles(mirror)) != 2 {
		t.Errorf("ReadDeletions visited %d deletions in %v and returned %v, expected 5 batches in 2 files and the contradiction", deletionCount, listFiles(mirror), err)
	}
}

func TestTruncatedFileOfLeaverIsNotTakenForAnEarlierLeave(t *testing.T) {
	truncated, mirror := newDraft().sign(), t.TempDir()
	truncated[1] = truncated[1][:1+2]
	_, reported := auditedNetwork{pruner: leftPruner, keptDirectories: []string{truncated.writeTo(t, t.TempDir())}}.fetchAll(t, mirror)
	if _, err := verifyPaths(mirror); reported != nil || err == nil || len(listFiles(mirror)) != 3 {
		t.Errorf("the fetch reported %v and saved %v, and Verify returned %v; expected 3 files that Verify rejects", reported, listFiles(mirror), err)
	}
}

func TestRevokedNodeInTheMirrorGetsANotice(t *testing.T) {
	if census := (auditedNetwork{pruner: client.Member{State: client.StateRevoked}}).requireAudit(t, writeLogAtLeave(t), 3); len(census.Outdated) != 1 {
		t.Errorf("the census is %+v, expected one outdated log", census)
	}
}
