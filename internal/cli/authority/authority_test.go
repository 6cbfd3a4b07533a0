package authority

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

const balancedPrefixSize = 8

const ringCount, standardBytes = 8, 8000

func derivePublicKey(index int) identity.PublicKey {
	return identity.DeriveKey(identity.Seed{byte(index)}).Public()
}

func listFounders(count int) (founders []transport.Peer) {
	for index := range count {
		founders = append(founders, transport.Peer{PublicKey: derivePublicKey(index), Addresses: []string{"/ip4/127.0.0.1/tcp/1"}})
	}
	return founders
}

// createNetwork creates a network of 8 founders, at the positions 0x10, 0x30, ..., 0xf0.
func createNetwork(t *testing.T) (directory string, network *identity.Network) {
	directory = t.TempDir()
	network, err := Create(directory, Settings{Hour: time.Hour, RingCount: ringCount, StandardCapacityBytes: standardBytes}, listFounders(8))
	if err != nil {
		t.Fatal(err)
	}
	return directory, network
}

// admitKey opens the authority for one admission, as the command does.
func admitKey(t *testing.T, directory string, applicant Applicant, members []api.Member) (identity.Admission, error) {
	authority, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer authority.Close()
	if _, err := authority.ImportMembers(members); err != nil {
		return identity.Admission{}, err
	}
	admissions, err := authority.Admit(t.Context(), []Applicant{applicant})
	if err != nil {
		return identity.Admission{}, err
	}
	return admissions[0], nil
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one with %q", err, expected)
	}
}

func TestCreateRefusesBadFounders(t *testing.T) {
	usedDirectory, _ := createNetwork(t)
	_, err := Create(usedDirectory, Settings{Hour: time.Hour, RingCount: ringCount, StandardCapacityBytes: standardBytes}, listFounders(8))
	requireError(t, err, "not empty")
	for expected, founders := range map[string][]transport.Peer{
		"at least 7 founders":     listFounders(6),
		"listed twice":            append(listFounders(7), listFounders(1)...),
		"has no address":          append(listFounders(7), transport.Peer{}),
		"expected a multiaddress": append(listFounders(7), transport.Peer{Addresses: []string{"example.org:7420"}}),
	} {
		_, err := Create(t.TempDir(), Settings{Hour: time.Hour, RingCount: ringCount, StandardCapacityBytes: standardBytes}, founders)
		requireError(t, err, expected)
	}
}

func TestAdmitSplitsEveryGapOnce(t *testing.T) {
	directory, network := createNetwork(t)
	var actual []placement.Position
	for index := 8; index < 16; index++ {
		certificate, err := admitKey(t, directory, Applicant{PublicKey: derivePublicKey(index)}, nil)
		if err != nil || certificate.Verify(network.Authority) != nil {
			t.Fatalf("certificate %+v with error %v, expected a valid one", certificate, err)
		}
		clear(certificate.Position[balancedPrefixSize:])
		actual = append(actual, certificate.Position)
	}
	slices.SortFunc(actual, placement.Position.Compare)
	if expected := []placement.Position{{0}, {0x20}, {0x40}, {0x60}, {0x80}, {0xa0}, {0xc0}, {0xe0}}; !slices.Equal(actual, expected) {
		t.Errorf("positions are %v, expected %v", actual, expected)
	}
}

func TestAdmitNeverDuplicates(t *testing.T) {
	directory, network := createNetwork(t)
	founder := network.Founders[2].Certificate
	if actual, err := admitKey(t, directory, Applicant{PublicKey: founder.PublicKey}, nil); err != nil || actual.Certificate != founder {
		t.Errorf("second admission returned %+v and %v, expected the existing certificate", actual, err)
	}
	_, err := admitKey(t, directory, Applicant{PublicKey: founder.PublicKey, Position: &placement.Position{1}}, nil)
	requireError(t, err, "already admitted")
	_, err = admitKey(t, directory, Applicant{PublicKey: derivePublicKey(8), Position: &founder.Position}, nil)
	requireError(t, err, "already assigned")
	_, err = admitKey(t, directory, Applicant{PublicKey: derivePublicKey(8)}, []api.Member{{PublicKey: derivePublicKey(99)}})
	requireError(t, err, "another network")
}

func mustAdmitKey(t *testing.T, directory string, applicant Applicant, members []api.Member) identity.Admission {
	t.Helper()
	admission, err := admitKey(t, directory, applicant, members)
	if err != nil {
		t.Fatal(err)
	}
	return admission
}

func describeMember(certificate identity.Certificate, state identity.State) api.Member {
	return api.Member{Position: certificate.Position, PublicKey: certificate.PublicKey, Certificate: certificate, State: state, Addresses: []string{"/ip4/127.0.0.1/tcp/2"}}
}

func copyDirectory(t *testing.T, source string) string {
	destination := t.TempDir()
	if err := os.CopyFS(destination, os.DirFS(source)); err != nil {
		t.Fatal(err)
	}
	return destination
}

func TestOnlyRecentlyEvictedMembersKeepTheirGap(t *testing.T) {
	for _, testCase := range []struct {
		name              string
		evictedSecondsAgo *int64
		isReplaced        bool
	}{{"left", nil, true}, {"evicted a week ago", new(int64(7 * 86400)), false}, {"evicted earlier", new(int64(7*86400 + 1)), true}} {
		directory, network := createNetwork(t)
		departed := describeMember(network.Founders[2].Certificate, identity.StateDeparted)
		departed.EvictedSecondsAgo = testCase.evictedSecondsAgo
		actual := mustAdmitKey(t, directory, Applicant{PublicKey: derivePublicKey(8)}, []api.Member{departed})
		isInGap := actual.Position[0] == departed.Position[0] && actual.RingPrefixes == departed.Certificate.RingPrefixes
		if isInGap != testCase.isReplaced || actual.Position == departed.Position {
			t.Errorf("%s: newcomer at %s is in the gaps of %s: %t, expected %t and a distinct position", testCase.name, actual.Position, departed.Position, isInGap, testCase.isReplaced)
		}
	}
}

func TestEvictionIsRememberedOnceTheTableOmitsIt(t *testing.T) {
	directory, network := createNetwork(t)
	departed := describeMember(network.Founders[2].Certificate, identity.StateDeparted)
	departed.EvictedSecondsAgo = new(int64(86400))
	mustAdmitKey(t, directory, Applicant{PublicKey: derivePublicKey(8)}, []api.Member{departed})
	opened, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	for dayCount, expected := range map[int]bool{5: true, 7: false} {
		if _, actual := opened.findReturnDeadlines(time.Now().AddDate(0, 0, dayCount))[departed.Position]; actual != expected {
			t.Errorf("%d days later the member may return = %t, expected %t", dayCount, actual, expected)
		}
	}
}

func TestOldBackupIssuesDistinctPositions(t *testing.T) {
	directory, _ := createNetwork(t)
	backup := copyDirectory(t, directory)
	first := mustAdmitKey(t, directory, Applicant{PublicKey: derivePublicKey(8)}, nil)
	second := mustAdmitKey(t, backup, Applicant{PublicKey: derivePublicKey(9)}, nil)
	if first.Position == second.Position {
		t.Errorf("two keys have position %s", first.Position)
	}
}

func TestLedgerIsRebuiltFromMembers(t *testing.T) {
	directory, network := createNetwork(t)
	backup, withoutLedger := copyDirectory(t, directory), copyDirectory(t, directory)
	key, keyErr := datadir.ReadKey(filepath.Join(directory, keyFile))
	if err := errors.Join(keyErr, os.Remove(filepath.Join(withoutLedger, ledgerFile))); err != nil {
		t.Fatal(err)
	}
	_, err := admitKey(t, withoutLedger, Applicant{PublicKey: derivePublicKey(8)}, nil)
	requireError(t, err, "pass --gateway")

	var members []api.Member
	for index, state := range []identity.State{identity.StateActive, identity.StateRevoked, identity.StateRevoked} {
		members = append(members, describeMember(mustAdmitKey(t, directory, Applicant{PublicKey: derivePublicKey(8 + index)}, nil).Certificate, state))
	}
	members[1].RevocationSignature = identity.NewRevocation(key, members[1].Certificate, identity.RevocationLost).Signature
	active, revoked, falselyRevoked := members[0], members[1], members[2]
	for _, founder := range network.Founders {
		members = append(members, describeMember(founder.Certificate, identity.StateActive))
	}
	for _, restored := range []string{backup, withoutLedger} {
		if actual := mustAdmitKey(t, restored, Applicant{PublicKey: active.PublicKey}, members); actual.Certificate != active.Certificate {
			t.Errorf("certificate is %+v, expected %+v from the network", actual.Certificate, active.Certificate)
		}
		mustAdmitKey(t, restored, Applicant{PublicKey: falselyRevoked.PublicKey}, nil)
		_, err := admitKey(t, restored, Applicant{PublicKey: revoked.PublicKey}, nil)
		requireError(t, err, "is revoked")
		authority, err := Open(restored)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := authority.Revoke([]string{active.Position.String()}, identity.RevocationPlain); errors.Join(err, authority.Close()) != nil {
			t.Errorf("revocation of a restored member failed: %v", err)
		}
	}
}

func TestImportRefusesForeignCertificates(t *testing.T) {
	directory, _ := createNetwork(t)
	other, _ := createNetwork(t)
	foreign := mustAdmitKey(t, other, Applicant{PublicKey: derivePublicKey(8)}, nil)
	_, err := admitKey(t, directory, Applicant{PublicKey: derivePublicKey(9)}, []api.Member{describeMember(foreign.Certificate, identity.StateActive)})
	requireError(t, err, "another network")
}

func TestAcceptedMemberSupersedesDuplicatePosition(t *testing.T) {
	directory, _ := createNetwork(t)
	backup, position := copyDirectory(t, directory), placement.Position{1}
	accepted := mustAdmitKey(t, directory, Applicant{PublicKey: derivePublicKey(8), Position: &position}, nil)
	mustAdmitKey(t, backup, Applicant{PublicKey: derivePublicKey(9), Position: &position}, nil)
	for _, state := range []identity.State{identity.StateJoining, identity.StateActive} {
		actual := mustAdmitKey(t, backup, Applicant{PublicKey: derivePublicKey(9)}, []api.Member{describeMember(accepted.Certificate, state)})
		if (actual.Position == position) != (state == identity.StateJoining) {
			t.Errorf("with the first key of position %s %s, the second has position %s", position, state, actual.Position)
		}
	}
}

func TestAdmissionsListTheLatestActiveMembers(t *testing.T) {
	directory, network := createNetwork(t)
	active := describeMember(mustAdmitKey(t, directory, Applicant{PublicKey: derivePublicKey(8)}, nil).Certificate, identity.StateActive)
	expected := []identity.Contact{{PublicKey: active.PublicKey, Addresses: active.Addresses}}
	for _, members := range [][]api.Member{{active, describeMember(network.Founders[0].Certificate, identity.StateDeparted)}, nil} {
		if actual := mustAdmitKey(t, directory, Applicant{PublicKey: derivePublicKey(9)}, members).Contacts; !reflect.DeepEqual(actual, expected) {
			t.Errorf("contacts with a table of %d members are %v, expected %v", len(members), actual, expected)
		}
	}
}

func TestRingCountFollowsCapacity(t *testing.T) {
	directory, network := createNetwork(t)
	for index, testCase := range []struct {
		capacityBytes int64
		expectedCount int
		isSufficient  bool
	}{{2 * standardBytes, 8, true}, {standardBytes - 1, 7, true}, {standardBytes / 4, 2, true}, {750, 1, true}, {749, 1, false}} {
		admission := mustAdmitKey(t, directory, Applicant{PublicKey: derivePublicKey(8 + index), CapacityBytes: testCase.capacityBytes}, nil)
		err := network.CheckCapacity(admission.Certificate, testCase.capacityBytes)
		if actual := admission.RingPrefixes.CountAssigned(); actual != testCase.expectedCount || (err == nil) != testCase.isSufficient {
			t.Errorf("%d rings and capacity error %v, expected %+v", actual, err, testCase)
		}
	}
}

func TestRevokeKeepsAGroupOnEveryRing(t *testing.T) {
	directory, network := createNetwork(t)
	mustAdmitKey(t, directory, Applicant{PublicKey: derivePublicKey(8), CapacityBytes: standardBytes / 2}, nil)
	authority, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer authority.Close()
	_, err = authority.Revoke([]string{network.Founders[0].Position().String(), network.Founders[1].Position().String()}, identity.RevocationPlain)
	requireError(t, err, "would leave 6 certificates on ring")
}

func TestRevokeIsAtomicAndRepeatable(t *testing.T) {
	directory, network := createNetwork(t)
	authority, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer authority.Close()
	target, other := network.Founders[0].Certificate, network.Founders[1].Position().String()
	_, err = authority.Revoke([]string{other, "abc"}, identity.RevocationPlain)
	requireError(t, err, `"abc"`)
	_, err = authority.Revoke([]string{other, target.Position.String()}, identity.RevocationPlain)
	requireError(t, err, "would leave 6 certificates")
	for _, text := range []string{target.Position.String(), strings.ToUpper(target.PublicKey.String())} {
		if revocations, err := authority.Revoke([]string{text}, identity.RevocationPlain); err != nil || revocations[0].Certificate != target || revocations[0].Verify(network.Authority) != nil {
			t.Fatalf("Revoke(%s) = %+v, %v, expected a valid revocation", text, revocations, err)
		}
	}
	if saved, err := datadir.ReadNetwork(filepath.Join(directory, datadir.NetworkFile)); err != nil || len(saved.Revocations) != 1 {
		t.Errorf("network file is %+v with error %v, expected one revocation", saved, err)
	}
	_, err = authority.Admit(t.Context(), []Applicant{{PublicKey: target.PublicKey}})
	requireError(t, err, "is revoked")
}
