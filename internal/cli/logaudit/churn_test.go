package logaudit

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

var (
	notaryMember = client.Member{Position: testOutsider.certificate.Position, PublicKey: testOutsider.key.Public(), State: client.StateActive}
	silentPruner = client.Member{Position: testPruner.certificate.Position, State: client.StateDeparted, EvictedSecondsAgo: new(int64)}
)

// changingNetwork is a gateway whose members have empty prune logs. Only the present ones answer.
type changingNetwork struct {
	members []client.Member
	// networkLogs has the content of networkLogName on each member that has it.
	networkLogs     map[placement.Position][]byte
	isNotaryStopped bool
	// prepareListing, unless nil, runs before each listing of notaryMember, with the number of those so far.
	prepareListing func(listingCount int)

	mutex        sync.Mutex
	listingCount int
}

func (n *changingNetwork) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if r.URL.Path == "/v1/members" {
		must(w.Write(must(json.Marshal(map[string]any{"members": n.members}))))
		return
	}
	index := slices.IndexFunc(n.members, func(member client.Member) bool { return strings.Contains(r.URL.String(), member.Position.String()) })
	if index < 0 || !isPresent(n.members[index]) {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	position := n.members[index].Position
	if path.Ext(r.URL.Path) == networklog.Extension {
		must(w.Write(n.networkLogs[position][must(strconv.Atoi(r.FormValue("offset"))):]))
		return
	}
	if position == notaryMember.Position && n.prepareListing != nil {
		n.listingCount++
		n.prepareListing(n.listingCount)
	}
	listing := client.PruneLogListing{IsNotaryStopped: n.isNotaryStopped}
	if content := n.networkLogs[position]; content != nil {
		listing.NetworkLogs = []client.PruneLogFile{{Name: networkLogName, Size: int64(len(content))}}
	}
	must(w.Write(must(json.Marshal(listing))))
}

func (n *changingNetwork) fetchInto(t *testing.T, directory string) (census Census, reported error) {
	server := httptest.NewServer(n)
	defer server.Close()
	gateway := must(client.New(server.URL, client.WithRetries(0)))
	census = must(must(OpenMirror(directory)).FetchAll(t.Context(), gateway, func(failure error) { reported = errors.Join(reported, failure) }))
	return census, reported
}

// newChangingNetwork returns a network of notaryMember and others, whose log has testPruner in states.
func newChangingNetwork(states []networklog.State, others ...client.Member) *changingNetwork {
	return &changingNetwork{members: append(others, notaryMember), networkLogs: map[placement.Position][]byte{notaryMember.Position: signNetworkLog(states...)}}
}

func TestRetiredEvictionIsNoLostLeave(t *testing.T) {
	const absent, active, leaving = networklog.StateAbsent, networklog.StateActive, networklog.StateLeaving
	for name, testCase := range map[string]struct {
		states      []networklog.State
		expectedErr error
	}{
		"eviction":                {[]networklog.State{active, absent, absent}, nil},
		"eviction after a rejoin": {[]networklog.State{leaving, absent, active, absent, absent}, nil},
		"eviction during a leave": {[]networklog.State{active, leaving, absent, absent}, nil},
		"leave":                   {[]networklog.State{active, leaving, absent}, ErrDiscarded},
		"leave after a return":    {[]networklog.State{active, absent, absent, leaving, absent}, ErrDiscarded},
		// A notary of aa26e3ce writes this for an eviction, and for a leave between two checkpoints.
		"departure without a cause": {[]networklog.State{active, absent}, ErrDiscarded},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			writeFile(t, filepath.Join(directory, marker{kind: markerPending, position: silentPruner.Position}.formatName()), nil)
			for range 2 {
				census, reported := newChangingNetwork(testCase.states).fetchInto(t, directory)
				if !errors.Is(reported, testCase.expectedErr) || (len(census.Outdated) == 1) != (reported == nil) {
					t.Errorf("the fetch returned %+v and reported %v, expected %v or else a notice", census, reported, testCase.expectedErr)
				}
			}
		})
	}
}

func TestMemberThatReturnsBeforeTheNotariesAreReadIsAsked(t *testing.T) {
	network := newChangingNetwork([]networklog.State{networklog.StateAbsent}, silentPruner)
	network.prepareListing = func(listingCount int) {
		if listingCount == 2 {
			network.members[0] = client.Member{Position: silentPruner.Position, State: client.StateActive, Incarnation: 1}
			network.networkLogs[notaryMember.Position] = signNetworkLog(networklog.StateAbsent, networklog.StateActive)
		}
	}
	if census, reported := network.fetchInto(t, t.TempDir()); reported != nil || census.MemberCount != 2 {
		t.Errorf("the fetch returned %+v and reported %v, expected 2 members", census, reported)
	}
}

func TestFetchWaitsForAnEvictionToReachTheNotaries(t *testing.T) {
	t.Parallel()
	for _, lastStaleListing := range []int{2, 1000} {
		network, directory := newChangingNetwork([]networklog.State{networklog.StateActive}, silentPruner), t.TempDir()
		current := signNetworkLog(networklog.StateActive, networklog.StateAbsent)
		network.prepareListing = func(listingCount int) {
			if listingCount > lastStaleListing {
				network.networkLogs[notaryMember.Position] = current
			}
		}
		_, reported := network.fetchInto(t, directory)
		isCurrent := slices.Equal(must(os.ReadFile(filepath.Join(directory, networkLogName))), current)
		if isCurrent != (lastStaleListing == 2) || isCurrent != (reported == nil) {
			t.Errorf("after %d stale listings the fetch reported %v, and its log has the eviction: %t", lastStaleListing, reported, isCurrent)
		}
	}
}

func TestOnlyANotaryThatAttestsCountsAsRunning(t *testing.T) {
	network, directory := newChangingNetwork([]networklog.State{networklog.StateActive}), t.TempDir()
	for _, expected := range []string{fmt.Sprintln(notaryMember.PublicKey), ""} {
		network.isNotaryStopped = expected == ""
		census, reported := network.fetchInto(t, directory)
		actual := string(must(os.ReadFile(filepath.Join(directory, prunelog.RunningNotariesFile))))
		if reported != nil || actual != expected || (census.NotaryCount == 0) != network.isNotaryStopped {
			t.Errorf("the fetch returned %+v, reported %v and saved %q, expected %q", census, reported, actual, expected)
		}
	}
}

func TestLongestSignedCopyOfAKeptNetworkLogIsFetched(t *testing.T) {
	short, long := signNetworkLog(1), signNetworkLog(1, 2)
	padded := append(slices.Clone(short), make([]byte, 1000)...)
	for _, copies := range [][][]byte{{short, long}, {long, short}, {padded, long}, {long, padded}, {make([]byte, 1000), long}} {
		network, directory := &changingNetwork{networkLogs: map[placement.Position][]byte{}}, t.TempDir()
		for index, content := range copies {
			keeper := client.Member{Position: placement.Position{byte(index + 1)}, State: client.StateActive}
			network.members, network.networkLogs[keeper.Position] = append(network.members, keeper), content
		}
		census, reported := network.fetchInto(t, directory)
		if actual, _ := os.ReadFile(filepath.Join(directory, networkLogName)); reported != nil || census.NotaryCount != 0 || !slices.Equal(actual, long) {
			t.Errorf("the fetch returned %+v, reported %v and saved %d bytes, expected no running notary and %d bytes", census, reported, len(actual), len(long))
		}
	}
}
