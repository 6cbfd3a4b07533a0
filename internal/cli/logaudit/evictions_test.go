package logaudit

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

func TestDepartureThatNoNotaryHasRecordedIsNoEviction(t *testing.T) {
	directory := t.TempDir()
	writeFile(t, filepath.Join(directory, marker{kind: markerPending, position: silentPruner.Position}.formatName()), nil)
	encoder := networklog.NewEncoder(testNetwork.Authority, testOutsider.key, identity.Delegation{}, 0)
	encoder.AddMember(testPruner.certificate, networklog.StateActive)
	writeFile(t, filepath.Join(directory, formatLogName(notaryMember.PublicKey, 0)), encoder.SignCheckpoint(0).Content)
	// The next log has an absent entry for a member whose head arrives after its departure.
	if _, reported := newChangingNetwork([]networklog.State{networklog.StateAbsent}).fetchInto(t, directory); !errors.Is(reported, errNoLastLeave) {
		t.Errorf("the fetch reported %v, expected %v", reported, errNoLastLeave)
	}
}

// The other notary's log follows or precedes all entries of the running one's, which ends with an eviction.
func TestLastObservationOfAnyNotaryDecidesTheCauseOfADeparture(t *testing.T) {
	for startedAt, expectedErr := range map[int64]error{0: nil, 100: errNoLastLeave} {
		directory, otherKey := t.TempDir(), newTestNode(0x91).key
		writeFile(t, filepath.Join(directory, marker{kind: markerPending, position: silentPruner.Position}.formatName()), nil)
		encoder := networklog.NewEncoder(testNetwork.Authority, otherKey, identity.Delegation{}, startedAt)
		encoder.AddMember(testPruner.certificate, networklog.StateActive)
		encoder.AddMember(testPruner.certificate, networklog.StateAbsent)
		writeFile(t, filepath.Join(directory, formatLogName(otherKey.Public(), startedAt)), encoder.SignCheckpoint(0).Content)
		network := newChangingNetwork([]networklog.State{networklog.StateAbsent, networklog.StateAbsent})
		if _, reported := network.fetchInto(t, directory); !errors.Is(reported, expectedErr) {
			t.Errorf("with a log that starts at %d the fetch reported %v, expected %v", startedAt, reported, expectedErr)
		}
	}
}

func TestReturnOfARetiredNodeOutdatesItsMarker(t *testing.T) {
	const absent, active, leaving = networklog.StateAbsent, networklog.StateActive, networklog.StateLeaving
	for kind, departure := range map[markerKind][]networklog.State{markerExcluded: {active, absent, absent}, markerFinal: {active, leaving, absent}} {
		for name, testCase := range map[string]struct {
			laterStates []networklog.State
			expectedErr error
		}{
			"repeated departure":  {departure[1:], nil},
			"return and eviction": {[]networklog.State{active, absent, absent}, nil},
			"return and leave":    {[]networklog.State{active, leaving, absent}, errNoLastLeave},
		} {
			directory := t.TempDir()
			writeFile(t, filepath.Join(directory, marker{kind: kind, position: silentPruner.Position}.formatName()), nil)
			writeFile(t, filepath.Join(directory, networkLogName), signNetworkLog(departure...))
			for range 2 {
				if _, reported := newChangingNetwork(slices.Concat(departure, testCase.laterStates)).fetchInto(t, directory); !errors.Is(reported, testCase.expectedErr) {
					t.Errorf("%s, %s: the fetch reported %v, expected %v", kind, name, reported, testCase.expectedErr)
				}
			}
		}
	}
}

func TestMemberLostInARecoveryIsNoLostLeave(t *testing.T) {
	const absent, active, leaving = networklog.StateAbsent, networklog.StateActive, networklog.StateLeaving
	recovered := identity.Generation(1).GetFounderIncarnation()
	for name, testCase := range map[string]struct {
		states                               []networklog.State
		markerIncarnation, notaryIncarnation uint64
		expectedErr                          error
	}{
		"silent in the recovery":       {[]networklog.State{active}, 0, recovered, nil},
		"no recovery":                  {[]networklog.State{active}, 0, 1, errNoLastLeave},
		"member of the new generation": {[]networklog.State{active}, recovered, recovered, errNoLastLeave},
		"leaving before the recovery":  {[]networklog.State{active, leaving}, 0, recovered, errNoLastLeave},
		"departure without a cause":    {[]networklog.State{active, absent}, 0, recovered, errNoLastLeave},
	} {
		directory, network := t.TempDir(), newChangingNetwork(testCase.states)
		network.members[0].Incarnation = testCase.notaryIncarnation
		writeFile(t, filepath.Join(directory, marker{markerPending, silentPruner.Position, testCase.markerIncarnation}.formatName()), nil)
		for range 2 {
			if census, reported := network.fetchInto(t, directory); !errors.Is(reported, testCase.expectedErr) || (len(census.Outdated) == 1) != (reported == nil) {
				t.Errorf("%s: the fetch returned %+v and reported %v, expected %v or else a notice", name, census, reported, testCase.expectedErr)
			}
		}
	}
}

// The member has left while the notary was down, and no member keeps its log.
func TestKnownBugRecoveryHidesAnUnrecordedLeave(t *testing.T) {
	directory, leaver := t.TempDir(), client.Member{Position: silentPruner.Position, State: client.StateDeparted}
	notaryStates := []networklog.State{networklog.StateActive}
	writeFile(t, filepath.Join(directory, marker{kind: markerPending, position: leaver.Position}.formatName()), nil)
	if _, reported := newChangingNetwork(notaryStates, leaver).fetchInto(t, directory); !errors.Is(reported, errNoLastLeave) {
		t.Fatalf("before the recovery the fetch reported %v, expected %v", reported, errNoLastLeave)
	}
	recovered := newChangingNetwork(notaryStates)
	recovered.members[0].Incarnation = identity.Generation(1).GetFounderIncarnation()
	var symptom error
	if census, reported := recovered.fetchInto(t, directory); reported == nil && len(census.Outdated) == 1 {
		symptom = errors.New("the fetch gives only a notice for the leaver's missing log")
	} else if !errors.Is(reported, errNoLastLeave) {
		t.Fatalf("the fetch returned %+v and reported %v, expected a notice or %v", census, reported, errNoLastLeave)
	}
	knownbug.Expect(t, "k157-retired-eviction", symptom)
}
