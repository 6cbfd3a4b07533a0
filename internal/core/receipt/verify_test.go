package receipt

import (
	"cmp"
	"errors"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

var authority, registrar = identity.DeriveKey(identity.Seed{100}), identity.DeriveKey(identity.Seed{101})

// newDocument returns a document with 6 signatures, at the times 1000 to 995. A registrar has admitted the first two signers.
func newDocument() *Document {
	delegation := identity.Delegation{
		Role: identity.RoleRegistrar, PublicKey: registrar.Public(), ExpiresAt: 10, FirstSerial: 1, LastSerial: 2,
	}.Sign(authority)
	item := Record{Key: record.ComputeKey([]byte("data")), Size: 4}
	document := &Document{Version: FormatVersion, Network: authority.Public()}
	for index := range byte(6) {
		key, issuer, signedAt := identity.DeriveKey(identity.Seed{index}), identity.NewRootIssuer(authority), 1000-int64(index)
		if index < 2 {
			issuer = identity.Issuer{Authority: authority.Public(), Key: registrar, Delegation: delegation}
		}
		certificate := issuer.IssueCertificate(key.Public(), placement.Position{index}, "", identity.TermFields{Serial: uint64(index) + 1})
		document.Certificates = append(document.Certificates, certificate)
		signature := key.Sign(BuildMessage(authority.Public(), item.Key, item.Size, signedAt))
		item.Signatures = append(item.Signatures, Signature{certificate.Position, signedAt, signature})
	}
	document.Records = []Record{item}
	return document
}

func TestVerifyRecord(t *testing.T) {
	type state struct {
		*Document
		item    *Record
		network *identity.Network
	}
	revoke := func(kind identity.RevocationKind, count int) func(state) {
		return func(s state) {
			for _, certificate := range s.Certificates[6-count:] {
				s.network.Revocations = append(s.network.Revocations, identity.NewRevocation(authority, certificate, kind))
			}
		}
	}
	voidAllBut := func(keptCount int) func(state) {
		return func(s state) {
			body := identity.EncodeKeptCertificates(s.Certificates[:keptCount])
			s.network.Statements = append(s.network.Statements,
				identity.NewRootIssuer(authority).SignStatement(identity.KindRegistrarRevocation, registrar.Public(), 1, body))
		}
	}
	for _, testCase := range []struct {
		name string
		edit func(state)
		// expectedTime is zero for an invalid receipt.
		expectedTime int64
	}{
		{"unchanged", func(state) {}, 999},
		{"five signatures", func(s state) { s.item.Signatures = s.item.Signatures[:5] }, 1000},
		{"four signatures", func(s state) { s.item.Signatures = s.item.Signatures[:4] }, 0},
		{"repeated signer", func(s state) { s.item.Signatures = append(s.item.Signatures[:4], s.item.Signatures[0]) }, 0},
		{"other key", func(s state) { s.item.Key[0]++ }, 0},
		{"other size", func(s state) { s.item.Size++ }, 0},
		{"other time", func(s state) { s.item.Signatures[0].SignedAt-- }, 0},
		{"other block", func(s state) { s.item.Block = []byte("date") }, 0},
		{"other network", func(s state) { s.network.Authority = registrar.Public() }, 0},
		{"later version", func(s state) { s.Version++ }, 0},
		{"missing certificate", func(s state) { s.Certificates = s.Certificates[1:] }, 0},
		{"self-signed certificate", func(s state) {
			key := identity.DeriveKey(identity.Seed{5})
			s.Certificates[5] = identity.IssueCertificate(key, key.Public(), placement.Position{5})
		}, 0},
		{"lost disks", revoke(identity.RevocationLost, 6), 999},
		{"one stolen key", revoke(identity.RevocationStolen, 1), 1000},
		{"two stolen keys", revoke(identity.RevocationStolenAndLost, 2), 0},
		{"one void certificate", voidAllBut(1), 1000},
		{"two void certificates", voidAllBut(0), 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			document, network := newDocument(), &identity.Network{Authority: authority.Public()}
			testCase.edit(state{document, &document.Records[0], network})
			verifier := NewVerifier(network)
			documentErr := verifier.AddDocument(document)
			verdict, recordErr := verifier.VerifyRecord(&document.Records[0])
			err := cmp.Or(documentErr, recordErr)
			if testCase.expectedTime == 0 && !errors.Is(err, ErrInvalid) || testCase.expectedTime != 0 && verdict.SavedBy.Unix() != testCase.expectedTime {
				t.Errorf("verdict is %+v with error %v, expected the time %d", verdict, err, testCase.expectedTime)
			}
		})
	}
}
