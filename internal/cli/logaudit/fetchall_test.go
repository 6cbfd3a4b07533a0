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
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

func TestFetchAllReportsPartialCopyOfLeaversLog(t *testing.T) {
	first, second := prunelog.FileID{Chain: 7}.FormatName(), prunelog.FileID{Chain: 7, Index: 1}.FormatName()
	whole := []client.PruneLogFile{{Name: first, Size: 30}, {Name: second, Size: 20}}
	for _, testCase := range []struct {
		name string
		// copies has the files of each keeper.
		copies   [2][]client.PruneLogFile
		expected error
	}{
		{"one whole copy", [2][]client.PruneLogFile{whole[:1], whole}, nil},
		{"two parts make the whole", [2][]client.PruneLogFile{whole[:1], whole[1:]}, nil},
		{"last byte missing", [2][]client.PruneLogFile{{whole[0], {Name: second, Size: 19}}, nil}, ErrIncomplete},
		{"last file missing", [2][]client.PruneLogFile{whole[:1], whole[:1]}, ErrIncomplete},
		{"manifests only", [2][]client.PruneLogFile{}, ErrIncomplete},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			leaver, members := placement.Position{9}, []client.Member{{Position: placement.Position{0}, State: client.StateActive}, {Position: placement.Position{1}, State: client.StateActive}}
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var reply any = client.PruneLogListing{Kept: []client.KeptLog{{Pruner: leaver, Sender: leaver}}}
				if r.URL.Path == "/v1/members" {
					reply = map[string]any{"members": members}
				}
				for index, member := range members {
					if r.URL.Query().Has("pruner") && strings.Contains(r.URL.Path, member.Position.String()) {
						for _, file := range testCase.copies[index] {
							if strings.HasSuffix(r.URL.Path, file.Name) {
								must(w.Write(make([]byte, file.Size)))
								return
							}
						}
						reply = client.PruneLogListing{Files: testCase.copies[index], ExpectedFiles: whole, Incarnation: new(uint64)}
					}
				}
				must(w.Write(must(json.Marshal(reply))))
			}))
			defer server.Close()
			gateway, clientErr := client.New(server.URL)
			mirror, mirrorErr := OpenMirror(t.TempDir())
			if err := errors.Join(clientErr, mirrorErr); err != nil {
				t.Fatal(err)
			}
			var reported error
			census, err := mirror.FetchAll(t.Context(), gateway, func(failure error) { reported = errors.Join(reported, failure) })
			if err != nil || census.LeaverCount != 1 || !errors.Is(reported, testCase.expected) {
				t.Errorf("FetchAll returned %+v and %v, and reported %v; expected 1 leaver and the report %v", census, err, reported, testCase.expected)
			}
		})
	}
}

func TestFetchAllListsTheMembersThatItDidNotFetch(t *testing.T) {
	directory, position := t.TempDir(), placement.Position{1}
	for _, testCase := range []struct{ failingSuffix, expected string }{{"prune-log", position.String()}, {".log", position.String()}, {"nothing", ""}} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var reply any = client.PruneLogListing{Files: []client.PruneLogFile{{Name: prunelog.FileID{Chain: 7}.FormatName(), Size: 30}}}
			if r.URL.Path == "/v1/members" {
				reply = map[string]any{"members": []client.Member{{Position: position, State: client.StateActive}}}
			} else if strings.HasSuffix(r.URL.Path, testCase.failingSuffix) {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			must(w.Write(must(json.Marshal(reply))))
		}))
		must(must(OpenMirror(directory)).FetchAll(t.Context(), must(client.New(server.URL, client.WithRetries(0))), func(error) {}))
		server.Close()
		if actual, _ := os.ReadFile(filepath.Join(directory, prunelog.UnfetchedFile)); strings.TrimSpace(string(actual)) != testCase.expected {
			t.Errorf("with a 503 for %q, the list is %q, expected %q", testCase.failingSuffix, actual, testCase.expected)
		}
	}
}
