package gateway

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/server/health"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// newMembers returns active members at the positions 0 to count-1 in the first byte.
func newMembers(count int) []api.Member {
	members := make([]api.Member, count)
	for index := range members {
		members[index] = api.Member{Position: placement.Position{byte(index)}, State: identity.StateActive}
		members[index].RingPositions = placement.NewRingPositions(members[index].Position, "")
	}
	return members
}

func TestSelectNeighbors(t *testing.T) {
	withDeparted := newMembers(100)
	withDeparted[1].State = identity.StateDeparted
	onTwoRings := newMembers(4)
	for index, prefix := range []uint32{30, 0, 20, 10} {
		onTwoRings[index].RingPositions = placement.NewRingPositions(onTwoRings[index].Position, placement.NewRingPrefixes([]uint32{prefix, 1}))
	}
	for _, testCase := range []struct {
		members  []api.Member
		expected []byte
	}{
		{nil, nil},
		{onTwoRings, []byte{3, 2, 0}},
		{newMembers(5), []byte{0, 1, 2, 3, 4}},
		{withDeparted, []byte{95, 96, 97, 98, 99, 0, 2, 3, 4, 5, 6, 7, 8}},
	} {
		var actual []byte
		for _, member := range selectNeighbors(testCase.members, placement.Position{2}, 0) {
			actual = append(actual, member.Position[0])
		}
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("neighbors among %d members = %v, expected %v", len(testCase.members), actual, testCase.expected)
		}
	}
}

func TestHistoryKeepsNewestSamples(t *testing.T) {
	d := &dashboard{node: fakenode.New()}
	for second := range int64(maxSampleCount + 10) {
		d.addSample(time.Unix(second, 0))
	}
	if len(d.history) != maxSampleCount || d.history[0].UnixSeconds != 10 {
		t.Errorf("history has %d samples from second %d, expected %d from second 10", len(d.history), d.history[0].UnixSeconds, maxSampleCount)
	}
}

// renderPage returns the DOM of url after Chromium has run its scripts.
func renderPage(t *testing.T, url string) string {
	browser, err := exec.LookPath("chromium")
	if err != nil || testing.Short() {
		t.Skip("needs chromium on PATH, and no -short")
	}
	arguments := []string{"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + t.TempDir(), "--virtual-time-budget=1000", "--dump-dom", url}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	return string(must(exec.CommandContext(ctx, browser, arguments...).Output()))
}

// newBlockedNode returns a node with 20 cells that a neighbor and a distant member block.
func newBlockedNode() *fakenode.Node {
	node := fakenode.New()
	node.Members = newMembers(256)
	blockers := []api.BlockingMember{{Position: placement.Position{3}, Reason: "<b>timeout</b>"}, {Position: placement.Position{0x80}, Reason: "disk is full"}}
	node.Status = api.Status{
		Position: placement.Position{2}, RingPositions: node.Members[2].RingPositions, State: identity.StateActive, Voting: true, ActiveMemberCount: 256,
		Responsibility: record.RangeSet{{Last: record.Key{0x40}}}, UsedBytes: 1 << 30, CapacityBytes: 4 << 30, RecordCount: 2000, SurplusCount: 1234,
		BlockedCells: append(slices.Repeat([]api.BlockedCell{{RecordCount: 60, Reason: "5 of 7 proofs", Members: blockers}}, 20), api.BlockedCell{RecordCount: 34, Reason: "damaged"}),
	}
	return node
}

func TestDashboardInBrowser(t *testing.T) {
	page := renderPage(t, "http://"+startGateway(t, New(Config{Node: newBlockedNode()}))+"/")
	for expected, expectedCount := range map[string]int{
		"1.0 GiB of 4.0 GiB (25%)": 1, "1,234 records": 1, "25% of all keys": 1, "magnified": 1, "0 records pruned": 1, "Address": 0, "NaN": 0,
		"03000000</code> &lt;b&gt;timeout&lt;/b&gt;": 1, "1,200 records in 20 ranges": 2, "damaged": 1, "active, blocks pruning": 2, "80000000</code></td>": 1,
	} {
		if count := strings.Count(page, expected); count != expectedCount {
			t.Errorf("page has %q %d times, expected %d", expected, count, expectedCount)
		}
	}
	if t.Failed() {
		t.Errorf("page is not as expected:\n%s", page)
	}
}

func TestDashboardOfIsolatedNodeBlamesNobody(t *testing.T) {
	node := newBlockedNode()
	node.Status.Problems, node.Status.UnreachableNeighbors = []api.Problem{{Code: health.CodeIsolated}}, []placement.Position{{3}, {4}}
	page := renderPage(t, "http://"+startGateway(t, New(Config{Node: node}))+"/")
	if !strings.Contains(page, "until this node reaches the network") || strings.Contains(page, "unreachable") || strings.Contains(page, "blocks pruning") || strings.Contains(page, "timeout") {
		t.Errorf("expected a page that names no member as faulty, got:\n%s", page)
	}
}

func TestStoredScriptDoesNotRunInBrowser(t *testing.T) {
	node := fakenode.New()
	root := importFiles(t, node, map[string][]byte{"page.html": []byte(`<!doctype html><script>document.title = "exec" + "uted"</script>`)})
	page := renderPage(t, "http://"+startGateway(t, New(Config{Node: node}))+root+"/page.html")
	if strings.Contains(page, "executed") || !strings.Contains(page, "&lt;script&gt;") {
		t.Errorf("expected the stored page as source text, got:\n%s", page)
	}
}
