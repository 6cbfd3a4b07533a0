package authority

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/datadir"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/transport"
)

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
	network, err := Create(directory, time.Hour, listFounders(8))
	if err != nil {
		t.Fatal(err)
	}
	return directory, network
}

// admitKey opens the authority for one admission, as the command does.
func admitKey(t *testing.T, directory string, applicant Applicant, members []api.Member) (identity.Certificate, error) {
	authority, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer authority.Close()
	certificates, err := authority.Admit([]Applicant{applicant}, members)
	if err != nil {
		return identity.Certificate{}, err
	}
	return certificates[0], nil
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one with %q", err, expected)
	}
}

func TestCreateRefusesBadFounders(t *testing.T) {
	usedDirectory, _ := createNetwork(t)
	_, err := Create(usedDirectory, time.Hour, listFounders(8))
	requireError(t, err, "not empty")
	for expected, founders := range map[string][]transport.Peer{
		"at least 7 founders":     listFounders(6),
		"listed twice":            append(listFounders(7), listFounders(1)...),
		"has no address":          append(listFounders(7), transport.Peer{}),
		"expected a multiaddress": append(listFounders(7), transport.Peer{Addresses: []string{"example.org:7420"}}),
	} {
		_, err := Create(t.TempDir(), time.Hour, founders)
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
	if actual, err := admitKey(t, directory, Applicant{PublicKey: founder.PublicKey}, nil); err != nil || actual != founder {
		t.Errorf("second admission returned %+v and %v, expected the existing certificate", actual, err)
	}
	_, err := admitKey(t, directory, Applicant{PublicKey: founder.PublicKey, Position: &placement.Position{1}}, nil)
	requireError(t, err, "already admitted")
	_, err = admitKey(t, directory, Applicant{PublicKey: derivePublicKey(8), Position: &founder.Position}, nil)
	requireError(t, err, "already assigned")
	_, err = admitKey(t, directory, Applicant{PublicKey: derivePublicKey(8)}, []api.Member{{PublicKey: derivePublicKey(99)}})
	requireError(t, err, "another network")

	departed := []api.Member{{Position: founder.Position, PublicKey: founder.PublicKey, State: identity.StateDeparted}}
	actual, err := admitKey(t, directory, Applicant{PublicKey: derivePublicKey(8)}, departed)
	if expected := (placement.Position{0: 0x50, 31: 1}); err != nil || actual.Position != expected {
		t.Errorf("replacement of a departed member has position %s and error %v, expected %s", actual.Position, err, expected)
	}
}

func TestRevokeIsAtomicAndRepeatable(t *testing.T) {
	directory, network := createNetwork(t)
	authority, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer authority.Close()
	target, other := network.Founders[0].Certificate, network.Founders[1].Position().String()
	_, err = authority.Revoke([]string{other, "abc"})
	requireError(t, err, `"abc"`)
	_, err = authority.Revoke([]string{other, target.Position.String()})
	requireError(t, err, "would leave 6 certificates")
	for _, text := range []string{target.Position.String(), strings.ToUpper(target.PublicKey.String())} {
		if revocations, err := authority.Revoke([]string{text}); err != nil || revocations[0].Certificate != target || revocations[0].Verify(network.Authority) != nil {
			t.Fatalf("Revoke(%s) = %+v, %v, expected a valid revocation", text, revocations, err)
		}
	}
	if saved, err := datadir.ReadNetwork(filepath.Join(directory, datadir.NetworkFile)); err != nil || len(saved.Revocations) != 1 {
		t.Errorf("network file is %+v with error %v, expected one revocation", saved, err)
	}
	_, err = authority.Admit([]Applicant{{PublicKey: target.PublicKey}}, nil)
	requireError(t, err, "is revoked")
}
