package logaudit

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

func formatLogName(notary identity.PublicKey, startedAt int64) string {
	return networklog.FormatFileName(proof.NetworkLogID{Notary: notary, StartedAt: startedAt})
}

func TestLoggedMembersComeFromTheLatestOwnLog(t *testing.T) {
	network := *testNetwork
	network.Founders = []identity.Member{{Certificate: testOutsider.certificate}}
	own := []client.PruneLogFile{{Name: networkLogName}, {Name: formatLogName(notaryMember.PublicKey, 0)}}
	kept := []client.PruneLogFile{{Name: formatLogName(identity.PublicKey{0xff, 0xff}, 2)}}
	for name, testCase := range map[string]struct {
		files    []client.PruneLogFile
		expected []placement.Position
	}{
		"own and kept logs": {slices.Concat(own, kept), []placement.Position{testPruner.certificate.Position}},
		"only kept logs":    {kept, nil},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if path.Base(r.URL.Path) == networkLogName {
				must(w.Write(signNetworkLog(networklog.StateActive)))
			} else {
				must(w.Write(must(json.Marshal(client.PruneLogListing{NetworkLogs: testCase.files}))))
			}
		}))
		actual, err := FetchLoggedMembers(t.Context(), must(client.New(server.URL)), notaryMember, &network)
		server.Close()
		if err != nil || !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: FetchLoggedMembers = %v, %v, expected %v", name, actual, err, testCase.expected)
		}
	}
}

func TestKeptCopiesDoNotReorderTheLogsOfARejoinedNotary(t *testing.T) {
	first, second, third := formatLogName(notaryMember.PublicKey, 1), formatLogName(notaryMember.PublicKey, 2), formatLogName(notaryMember.PublicKey, 3)
	member := listedMember{Member: notaryMember}
	member.listing.NetworkLogs = []client.PruneLogFile{{Name: second, Size: 20}, {Name: third, Size: 30}, {Name: second, Size: 21}, {Name: first, Size: 11}}
	expected := []client.PruneLogFile{{Name: first, Size: 11}, {Name: second, Size: 20}, {Name: third, Size: 30}}
	if actual := member.listOwnNetworkLogs(); !slices.Equal(actual, expected) {
		t.Errorf("listOwnNetworkLogs = %v, expected %v", actual, expected)
	}
}
