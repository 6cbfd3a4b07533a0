package registrar

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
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

// setFounders gives the network of registrar count unsigned founders with addresses.
func setFounders(registrar *Service, count int, addresses []string) []identity.Member {
	founders := make([]identity.Member, count)
	for index, position := range placement.SpreadPositions(count) {
		certificate := identity.Certificate{
			PublicKey: identity.PublicKey(position), Position: position,
			RingPrefixes: placement.NewRingPrefixes(make([]uint32, 64)), Terms: identity.Terms(strings.Repeat("\x01", 512)),
		}
		founders[index] = identity.Member{Certificate: certificate, Addresses: addresses, State: identity.StateActive}
	}
	registrar.config.Network.Founders = founders
	registrar.config.FindFounder = memberbase.NewFounderFinder(registrar.config.Network, nil)
	return founders
}

func TestFoundersBeyondOneMessageAreSentInPages(t *testing.T) {
	f := newFixture(t, 10, 100)
	registrar := f.startRegistrar(0, memfs.New(1))
	expected := setFounders(registrar, 1000, slices.Repeat([]string{strings.Repeat("a", identity.MaxAddressLength)}, identity.MaxAddressCount))
	request := f.createRequest(registrar)
	call := func(applicant byte) (*wire.RedeemInvitationReply, []byte) {
		message := registrar.HandleRedeem(identity.PublicKey{applicant}, request)
		reply, err := wire.Decode[wire.RedeemInvitationReply](message)
		if err != nil || len(message.Header) > transport.MaxHeaderSize || len(message.Body) > transport.MaxBodySize {
			t.Fatalf("a reply has %d and %d bytes, and error %v", len(message.Header), len(message.Body), err)
		}
		return reply, message.Body
	}
	if reply, _ := call(1); !strings.Contains(reply.Refusal, "a message at most") {
		t.Fatalf("an applicant that does not accept pages gets the refusal %q, expected one for the size", reply.Refusal)
	}
	request.AcceptsPages = true
	reply, content := call(1)
	var network identity.Network
	for f.requireOutcome(json.Unmarshal(content, &network), ""); reply.RemainingFounderCount > 0; {
		request.FounderIndex = uint32(len(network.Founders))
		reply, _ = call(1)
		network.Founders = append(network.Founders, reply.Founders...)
	}
	if !bytes.Equal(codec.Encode(&network.Founders), codec.Encode(&expected)) || network.IsAbridged {
		t.Errorf("got %d founders with abridged = %t, expected all %d", len(network.Founders), network.IsAbridged, len(expected))
	}
	if reply, _ := call(2); reply.Refusal == "" {
		t.Errorf("another key got %d founders with a used invitation", len(reply.Founders))
	}
}

func TestRevokedFoundersAreOmittedOnlyForTheirSize(t *testing.T) {
	for founderCount, expectedCount := range map[int]int{400: 400, 3000: 3} {
		f := newFixture(t, 10, 100)
		registrar := f.startRegistrar(0, memfs.New(1))
		request := f.createRequest(registrar)
		request.AcceptsPages = true
		for _, founder := range setFounders(registrar, founderCount, nil) {
			founder.State = identity.StateRevoked
			registrar.config.Network.Revocations = append(registrar.config.Network.Revocations, founder)
		}
		var network identity.Network
		f.requireOutcome(json.Unmarshal(registrar.HandleRedeem(identity.PublicKey{1}, request).Body, &network), "")
		if len(network.Revocations) != expectedCount || len(identity.ListCountersigners(&network)) > 0 {
			t.Errorf("the file has %d revocations of %d founders, expected %d with those of the notaries", len(network.Revocations), founderCount, expectedCount)
		}
	}
}
