package logaudit

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// serveDirectory returns a client of a gateway that lists the files of directory, and a name that leaves it.
func serveDirectory(t *testing.T, directory string) *client.Client {
	routes := http.NewServeMux()
	routes.Handle("/v1/prune-log/", http.StripPrefix("/v1/prune-log/", http.FileServer(http.Dir(directory))))
	routes.HandleFunc("/v1/prune-log", func(writer http.ResponseWriter, _ *http.Request) {
		listing := api.PruneLogListing{Files: []api.PruneLogFile{{Name: "../" + prunelog.FileID{}.FormatName()}}}
		for _, path := range listFiles(directory) {
			listing.Files = append(listing.Files, api.PruneLogFile{Name: filepath.Base(path), Size: must(os.Stat(path)).Size()})
		}
		must(writer.Write(must(json.Marshal(listing))))
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return must(client.New(server.URL))
}

func TestFetchUpdatesCopiesAndKeepsContradictingOnes(t *testing.T) {
	served, copies := t.TempDir(), filepath.Join(t.TempDir(), "copies")
	gateway := serveDirectory(t, served)
	earlier := newDraft().sign()
	earlier[2] = earlier[2][:1+3]
	for index, step := range []struct {
		log                                             signedLog
		expectedDownloadedCount, expectedUnchangedCount int
	}{{earlier, 3, 0}, {earlier, 0, 3}, {newDraft().sign(), 1, 2}} {
		step.log.writeTo(t, served)
		if result := must(fetchLog(t, testPruner, gateway, copies)); result.DownloadedCount != step.expectedDownloadedCount || result.UnchangedCount != step.expectedUnchangedCount {
			t.Errorf("fetch %d = %+v, expected %d downloaded and %d unchanged", index, result, step.expectedDownloadedCount, step.expectedUnchangedCount)
		}
	}
	earlier.writeTo(t, served)
	if _, err := fetchLog(t, testPruner, gateway, copies); !errors.Is(err, ErrRewritten) || len(listFiles(copies)) != 4 {
		t.Errorf("Fetch() of a truncated log = %v with files %v, expected ErrRewritten and 4 files", err, listFiles(copies))
	}
	if report := must(verifyPaths(copies)); report.DeletionCount != 9*draftKeyCount {
		t.Errorf("the copies have %d deletions, expected %d", report.DeletionCount, 9*draftKeyCount)
	}
}

func fetchLog(t *testing.T, node testNode, remote Remote, directory string) (FetchResult, error) {
	mirror := must(OpenMirror(directory))
	err := mirror.Fetch(t.Context(), node.certificate.Position, remote)
	return mirror.GetResult(), err
}

func TestFetchAndVerifyNameNodeThatDiscardsItsLog(t *testing.T) {
	newChain := (&draft{pruner: testPruner, chain: 8, seeds: [3][]int{{100}}}).sign().writeTo(t, t.TempDir())
	expired := newDraft().sign()
	expired[0], expired[1] = nil, nil
	for _, testCase := range []struct {
		name, served       string
		expectedFetchError error
		isValid            bool
	}{
		{"new chain", newChain, ErrDiscarded, false},
		{"no log", t.TempDir(), ErrDiscarded, true},
		{"newest file removed", newDraft().sign()[:2].writeTo(t, t.TempDir()), ErrDiscarded, true},
		{"oldest files expired", expired.writeTo(t, t.TempDir()), nil, true},
	} {
		copies, position := newDraft().sign().writeTo(t, t.TempDir()), testPruner.certificate.Position.String()
		_, err := fetchLog(t, testPruner, serveDirectory(t, testCase.served), copies)
		if !errors.Is(err, testCase.expectedFetchError) || err != nil && !strings.Contains(err.Error(), position) {
			t.Errorf("%s: Fetch() = %v, expected %v with the node's position", testCase.name, err, testCase.expectedFetchError)
		}
		if _, err := verifyPaths(copies); (err == nil) != testCase.isValid || err != nil && !strings.Contains(err.Error(), position) {
			t.Errorf("%s: Verify() = %v, expected validity %v and the node's position in an error", testCase.name, err, testCase.isValid)
		}
	}
}

func TestFetchSeparatesNodesWithOneChainID(t *testing.T) {
	imitation, copies := &draft{pruner: testOutsider, chain: newDraft().chain}, t.TempDir()
	for range 2 {
		must(fetchLog(t, testOutsider, serveDirectory(t, imitation.sign()[:1].writeTo(t, t.TempDir())), copies))
		must(fetchLog(t, testPruner, serveDirectory(t, newDraft().sign().writeTo(t, t.TempDir())), copies))
	}
	if report := must(verifyPaths(copies)); report.FileCount != 4 {
		t.Errorf("the copies have %d files, expected 4", report.FileCount)
	}
}
