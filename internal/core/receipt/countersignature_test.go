package receipt

import (
	"errors"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestCountersignaturesDecideWhetherAReceiptIsNotarized(t *testing.T) {
	var founderKeys []identity.PrivateKey
	var founders []identity.Member
	for index := range byte(4) { // The first 3 are notaries.
		key := identity.DeriveKey(identity.Seed{200 + index})
		founderKeys = append(founderKeys, key)
		founders = append(founders, identity.Member{Certificate: identity.IssueCertificate(authority, key.Public(), placement.Position{200 + index})})
	}
	type state struct {
		*Document
		item    *Record
		network *identity.Network
	}
	countersign := func(s state, founderIndex int, signedAt int64, groupSigners SignerMask) {
		var signers []identity.PublicKey
		for _, certificate := range s.Certificates {
			signers = append(signers, certificate.PublicKey)
		}
		key := founderKeys[founderIndex]
		signature := key.Sign(NewClaim(s.item, signers).BuildMessage(authority.Public(), signedAt, groupSigners))
		s.item.Countersignatures = append(s.item.Countersignatures, Countersignature{key.Public(), signedAt, groupSigners, signature})
	}
	revoke := func(s state, certificate identity.Certificate, kind identity.RevocationKind) {
		s.network.Revocations = append(s.network.Revocations, identity.NewRevocation(authority, certificate, kind))
	}
	// Each case starts with a countersignature of the first notary, at time 2000, for the first 5 of 6 signers.
	for _, testCase := range []struct {
		name          string
		edit          func(state)
		expectedError error
		expectedTime  int64
	}{
		{"the holders cannot backdate", func(state) {}, nil, 2000},
		{"the earliest notary dates", func(s state) { countersign(s, 1, 1500, 0b111111) }, nil, 1500},
		{"a notary cannot backdate", func(s state) { countersign(s, 1, 5, 0b111111) }, nil, 999},
		{"none", func(s state) { s.item.Countersignatures = nil }, ErrNotNotarized, 999},
		{"by an ordinary member", func(s state) { s.item.Countersignatures = nil; countersign(s, 3, 2000, 0b111111) }, ErrNotNotarized, 999},
		{"four in the group", func(s state) { s.item.Countersignatures = nil; countersign(s, 0, 2000, 0b11001111) }, ErrNotNotarized, 999},
		{"a stolen key in the group", func(s state) { revoke(s, s.Certificates[4], identity.RevocationStolen) }, ErrNotNotarized, 1000},
		{"revoked notary", func(s state) { revoke(s, founders[0].Certificate, identity.RevocationPlain) }, ErrNotNotarized, 999},
		{"one of two notaries revoked", func(s state) {
			countersign(s, 1, 3000, 0b111111)
			revoke(s, founders[0].Certificate, identity.RevocationStolen)
		}, nil, 3000},
		{"other time", func(s state) { s.item.Countersignatures[0].SignedAt-- }, ErrInvalid, 0},
		{"other signers", func(s state) { s.item.Countersignatures[0].GroupSigners++ }, ErrInvalid, 0},
		{"later signature", func(s state) {
			signature := &s.item.Signatures[0]
			signature.SignedAt = 1
			signature.Signature = identity.DeriveKey(identity.Seed{0}).Sign(BuildMessage(authority.Public(), s.item.Key, s.item.Size, 1))
		}, ErrInvalid, 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			document := newDocument()
			s := state{document, &document.Records[0], &identity.Network{Authority: authority.Public(), Founders: founders}}
			countersign(s, 0, 2000, 0b011111)
			testCase.edit(s)
			file, err := VerifyFile(s.network, func(yield func(*Document, error) bool) { yield(document, nil) })
			if !errors.Is(err, testCase.expectedError) || (file == nil) != (testCase.expectedTime == 0) ||
				file != nil && file.Records[0].SavedBy.Unix() != testCase.expectedTime {
				t.Errorf("VerifyFile() = %+v, %v, expected the time %d and %v", file, err, testCase.expectedTime, testCase.expectedError)
			}
		})
	}
}
