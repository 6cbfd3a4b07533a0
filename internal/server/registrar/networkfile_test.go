package registrar

import (
	"errors"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// fetchNetworkFile returns the network file that an invited node gets from a registrar of f.
func (f *fixture) fetchNetworkFile() *identity.Network {
	f.t.Helper()
	registrar := f.startRegistrar(0, memfs.New(1))
	registrar.config.Network.Version = identity.SelectNetworkVersion(placement.DefaultRingCount)
	network, err := identity.ParseNetwork(registrar.HandleRedeem(identity.PublicKey{1}, f.createRequest(registrar)).Body)
	f.requireOutcome(err, "")
	return network
}

func TestInvitedNodeGetsWhatDecidesAReceipt(t *testing.T) {
	f, issuer := newFixture(t, 10, 100), identity.NewRootIssuer(testAuthority)
	trusted, roleRevoked, revoked, stolen, lost := identity.PublicKey{11}, identity.PublicKey{12}, identity.PublicKey{13}, identity.PublicKey{14}, identity.PublicKey{15}
	for _, key := range []identity.PublicKey{trusted, roleRevoked, revoked} {
		f.statements = f.statements.Merge([]identity.Statement{identity.Delegation{Role: identity.RoleNotary, PublicKey: key}.Sign(testAuthority).ToStatement()})
	}
	voiding := issuer.SignStatement(identity.KindRegistrarRevocation, deriveRegistrarKey(1).Public(), 1, identity.EncodeKeptCertificates(nil))
	f.statements = f.statements.Merge([]identity.Statement{voiding, issuer.SignStatement(identity.KindNotaryRevocation, roleRevoked, 1, nil)})
	for key, kind := range map[identity.PublicKey]identity.RevocationKind{revoked: identity.RevocationPlain, stolen: identity.RevocationStolen, lost: identity.RevocationLost} {
		f.members = append(f.members, new(identity.NewRevocation(testAuthority, identity.IssueCertificate(testAuthority, key, placement.Position(key)), kind)))
	}
	requireNotaries := func(network *identity.Network) {
		t.Helper()
		if actual := identity.ListCountersigners(network); !slices.Equal(actual, []identity.PublicKey{trusted}) ||
			!identity.IsNotaryRevoked(network, roleRevoked) || !identity.IsNotaryRevoked(network, revoked) {
			t.Errorf("the network file has the countersigners %v, expected %s and the revocations of two other notaries", actual, trusted)
		}
	}
	network := f.fetchNetworkFile()
	requireNotaries(network)
	if len(network.Revocations) != 2 || network.Revocations[1].Certificate.PublicKey != stolen || !identity.NewStatementSet(network.Statements).Covers(&voiding) {
		t.Errorf("the network file has %d revocations and the statements %+v, expected the stolen key and the voiding", len(network.Revocations), network.Statements)
	}

	for index := range byte(3) {
		large := issuer.SignStatement(identity.KindRegistrarRevocation, identity.PublicKey{index}, 1, make([]byte, identity.MaxStatementBodySize))
		f.statements = f.statements.Merge([]identity.Statement{large})
	}
	network = f.fetchNetworkFile()
	requireNotaries(network)
	if _, err := receipt.VerifyFile(network, func(func(*receipt.Document, error) bool) {}); !errors.Is(err, receipt.ErrAbridgedNetwork) {
		t.Errorf("with a file that lacks voidings, VerifyFile returned %v, expected %v", err, receipt.ErrAbridgedNetwork)
	}
}
