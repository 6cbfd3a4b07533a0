package logaudit

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

var networkLogName = networklog.FormatFileName(proof.NetworkLogID{Notary: testOutsider.key.Public(), StartedAt: 1})

// signNetworkLog returns a log with one checkpoint for each of states.
func signNetworkLog(states ...networklog.State) (content []byte) {
	encoder := networklog.NewEncoder(testNetwork.Authority, testOutsider.key, identity.Delegation{}, 1)
	for index, state := range states {
		encoder.AddMember(testPruner.certificate, state)
		content = append(content, encoder.SignCheckpoint(time.Duration(index)).Content...)
	}
	return content
}

// fetchFromNotary runs FetchAll on a network whose only member has the network log content, and lists listedSize bytes of it.
func fetchFromNotary(t *testing.T, directory string, content []byte, listedSize int) (_ FetchResult, reported error) {
	document := must(json.Marshal(map[string]any{
		"members":      []client.Member{{State: client.StateActive, PublicKey: testOutsider.key.Public()}},
		"network_logs": []client.PruneLogFile{{Name: "../outside.netlog", Size: 1}, {Name: networkLogName, Size: int64(listedSize)}},
	}))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path.Ext(r.URL.Path) == networklog.Extension {
			must(w.Write(content[min(len(content), must(strconv.Atoi(r.FormValue("offset")))):]))
		} else {
			must(w.Write(document))
		}
	}))
	defer server.Close()
	mirror := must(OpenMirror(directory))
	must(mirror.FetchAll(t.Context(), must(client.New(server.URL)), func(failure error) { reported = errors.Join(reported, failure) }))
	return mirror.GetResult(), reported
}

func TestFetchOfNetworkLogs(t *testing.T) {
	short, long, forked := signNetworkLog(1, 2), signNetworkLog(1, 2, 3), signNetworkLog(1, 3, 3)
	damaged, torn := slices.Clone(short), long[:len(long)-1]
	damaged[150] ^= 1
	for _, testCase := range []struct {
		name                    string
		local, served, expected []byte
		expectedBytes           int
		expectedErr             error
	}{
		{"first fetch", nil, short, short, len(short), nil},
		{"unchanged", short, short, short, 0, nil},
		{"continued", short, long, long, len(long) - len(short), nil},
		{"torn by a crash", short, torn, torn, 2*len(torn) - len(short), nil},
		{"damaged copy", damaged, long, long, len(long), nil},
		{"shortened", long, short, long, len(short), ErrRewritten},
		{"forked", short, forked, short, 2*len(forked) - len(short), ErrRewritten},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			directory := t.TempDir()
			localPath := filepath.Join(directory, networkLogName)
			if testCase.local != nil {
				writeFile(t, localPath, testCase.local)
			}
			result, reported := fetchFromNotary(t, directory, testCase.served, len(testCase.served))
			if !errors.Is(reported, testCase.expectedErr) || result.DownloadedBytes != int64(testCase.expectedBytes) {
				t.Errorf("the fetch reported %v after %d bytes, expected %v and %d", reported, result.DownloadedBytes, testCase.expectedErr, testCase.expectedBytes)
			}
			conflicts := must(filepath.Glob(localPath + conflictInfix + "*" + networklog.Extension))
			if actual := must(os.ReadFile(localPath)); !bytes.Equal(actual, testCase.expected) || (len(conflicts) == 1) != (reported != nil) {
				t.Errorf("the copy has %d bytes beside %v, expected %d, and another version only after a failure", len(actual), conflicts, len(testCase.expected))
			}
		})
	}
}

func TestFetchKeepsOnlyTheListedBytesOfANetworkLog(t *testing.T) {
	directory, durable := t.TempDir(), signNetworkLog(1)
	for _, served := range [][]byte{signNetworkLog(1, 2), durable} {
		_, reported := fetchFromNotary(t, directory, served, len(durable))
		requireNoError(t, reported)
	}
}
