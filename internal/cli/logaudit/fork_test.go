package logaudit

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// serveOwnLog returns a client of a gateway whose only member is testPruner, with log.
func serveOwnLog(t *testing.T, log signedLog) *client.Client {
	own := newKeptCopy(1, log)
	files := own.manifest.ExpectedFiles
	for index := range len(files) - 1 {
		files[index].Digest = record.Key{}
	}
	document := must(json.Marshal(map[string]any{"files": files, "members": []client.Member{{Position: testPruner.certificate.Position, State: client.StateActive}}}))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		content, isFile := own.files[path.Base(r.URL.Path)]
		if !isFile {
			content = document
		}
		must(w.Write(content))
	}))
	t.Cleanup(server.Close)
	return must(client.New(server.URL))
}

func TestFetchDetectsAForkOfEqualSize(t *testing.T) {
	// Each fork replaces one batch in the second of 3 files.
	signFork := func(seed int) signedLog {
		forked := newDraft()
		forked.seeds[1][2] = seed
		return forked.sign()
	}
	for _, fetchesAll := range []bool{false, true} {
		directory := t.TempDir()
		for index, step := range []struct {
			log                                      signedLog
			expected                                 error
			expectedDownloadCount, expectedFileCount int
		}{
			{signFork(100)[:2], nil, 2, 2},
			{signFork(100), nil, 2, 3}, // A new file vouches for no earlier one.
			{signFork(100), nil, 0, 3},
			{signFork(101), ErrRewritten, 3, 5},
			{signFork(101), ErrRewritten, 3, 5},
			{signFork(102), ErrRewritten, 3, 7},
		} {
			mirror, gateway := must(OpenMirror(directory)), serveOwnLog(t, step.log)
			var err error
			if fetchesAll {
				must(mirror.FetchAll(t.Context(), gateway, func(failure error) { err = errors.Join(err, failure) }))
			} else {
				err = mirror.Fetch(t.Context(), testPruner.certificate.Position, gateway)
			}
			if count, files := mirror.GetResult().DownloadedCount, listFiles(directory); !errors.Is(err, step.expected) || count != step.expectedDownloadCount || len(files) != step.expectedFileCount {
				t.Fatalf("fetch %d with fetchesAll = %t returned %v after %d downloads and left %d files, expected %v, %d and %d",
					index, fetchesAll, err, count, len(files), step.expected, step.expectedDownloadCount, step.expectedFileCount)
			}
		}
	}
}
