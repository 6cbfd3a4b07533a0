package identity

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
)

var (
	testRegistrar  = DeriveKey(Seed{3})
	testDelegation = Delegation{
		Role: RoleRegistrar, PublicKey: testRegistrar.Public(), IssuedAt: 1000, ExpiresAt: 2000, FirstSerial: 11, LastSerial: 20,
	}.Sign(testAuthority)
	testFields = TermFields{Serial: 11, IssuedAt: 2000, UploadAllowanceBytes: 10e9, Domain: "example.org"}
)

func issueDelegated(delegation Delegation, fields TermFields) Certificate {
	issuer := Issuer{Authority: testAuthority.Public(), Key: testRegistrar, Delegation: delegation}
	return issuer.IssueCertificate(testKey.Public(), multiRing.Position, multiRing.RingPrefixes, fields)
}

func TestVerifyCertificateWithTerms(t *testing.T) {
	notary, extended := testDelegation, testDelegation
	notary.Role, extended.LastSerial = RoleNotary, 21
	byAuthority := NewRootIssuer(testAuthority).IssueCertificate(testKey.Public(), multiRing.Position, "", testFields)
	stripped, unlimited, later := byAuthority, byAuthority, byAuthority
	stripped.Terms, unlimited.Terms, later.Terms = "", (&TermFields{Serial: 11}).encode(), later.Terms+"later field"
	later.Signature = testAuthority.Sign(later.buildMessage(testAuthority.Public()))
	for _, testCase := range []struct {
		name        string
		certificate Certificate
		isValid     bool
	}{
		{"issued by the authority", byAuthority, true},
		{"field of a later release", later, true},
		{"first serial, in the last second of the delegation", issueDelegated(testDelegation, testFields), true},
		{"last serial", issueDelegated(testDelegation, TermFields{Serial: 20}), true},
		{"terms removed", stripped, false},
		{"allowance removed", unlimited, false},
		{"no delegation", issueDelegated(Delegation{}, testFields), false},
		{"serial below the range", issueDelegated(testDelegation, TermFields{Serial: 10}), false},
		{"serial above the range", issueDelegated(testDelegation, TermFields{Serial: 21}), false},
		{"issued after the expiry", issueDelegated(testDelegation, TermFields{Serial: 11, IssuedAt: 2001}), false},
		{"issued by a notary", issueDelegated(notary.Sign(testAuthority), testFields), false},
		{"altered delegation", issueDelegated(extended, testFields), false},
		{"self-signed delegation", issueDelegated(testDelegation.Sign(testRegistrar), testFields), false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			err := testCase.certificate.Verify(testAuthority.Public())
			if (err == nil) != testCase.isValid || err != nil && !errors.Is(err, ErrForeignCertificate) {
				t.Errorf("Verify() = %v, expected validity %v", err, testCase.isValid)
			}
		})
	}
}

func TestCertificateNamesIssuerAndSerial(t *testing.T) {
	authority, delegated, expected := testAuthority.Public(), issueDelegated(testDelegation, testFields), testFields
	expected.Delegation = testDelegation
	if actual, err := delegated.Terms.Parse(); err != nil || actual != expected {
		t.Errorf("Parse() = %+v, %v, expected %+v", actual, err, expected)
	}
	if issuer, serial := delegated.GetIssuer(authority), delegated.GetSerial(); issuer != testRegistrar.Public() || serial != 11 {
		t.Errorf("issuer %s and serial %d, expected the registrar and 11", issuer, serial)
	}
	if issuer, serial := multiRing.GetIssuer(authority), multiRing.GetSerial(); issuer != authority || serial != 0 {
		t.Errorf("version 1 has issuer %s and serial %d, expected the authority and 0", issuer, serial)
	}
}

func FuzzTerms(f *testing.F) {
	f.Add(string(testFields.encode()))
	f.Add(string(issueDelegated(testDelegation, testFields).Terms))
	f.Fuzz(func(t *testing.T, terms string) {
		fields, err := Terms(terms).Parse()
		if err == nil && terms != "" && !strings.HasPrefix(terms, string(fields.encode())) {
			t.Errorf("terms %x have the fields %+v, which encode as %x", terms, fields, fields.encode())
		}
	})
}

func TestVerifyStatement(t *testing.T) {
	authority, notary := testAuthority.Public(), testDelegation
	notary.Role = RoleNotary
	signDelegated := func(delegation Delegation, kind StatementKind, subject PublicKey) Statement {
		return Issuer{Authority: authority, Key: testRegistrar, Delegation: delegation}.SignStatement(kind, subject, 1, []byte("body"))
	}
	root, subject := NewRootIssuer(testAuthority), testRegistrar.Public()
	raised := root.SignStatement(KindFeatureLevel, PublicKey{}, 2, nil)
	raised.Sequence++
	for _, testCase := range []struct {
		name      string
		statement Statement
		isValid   bool
	}{
		{"delegation", testDelegation.ToStatement(), true},
		{"unknown kind", root.SignStatement(99, PublicKey{}, 1, []byte("body")), true},
		{"delegated kind", signDelegated(testDelegation, FirstDelegatedKind, subject), true},
		{"altered sequence", raised, false},
		{"oversized body", root.SignStatement(99, PublicKey{}, 1, make([]byte, MaxStatementBodySize+1)), false},
		{"authority's kind by a registrar", signDelegated(testDelegation, KindRegistrar, subject), false},
		{"another registrar's subject", signDelegated(testDelegation, FirstDelegatedKind, testKey.Public()), false},
		{"delegated kind by a notary", signDelegated(notary.Sign(testAuthority), FirstDelegatedKind, subject), false},
		{"self-signed delegation", signDelegated(testDelegation.Sign(testRegistrar), FirstDelegatedKind, subject), false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var fromJSON, fromCBOR Statement
			text, err := json.Marshal(testCase.statement)
			if err = errors.Join(err, json.Unmarshal(text, &fromJSON), codec.Decode(codec.Encode(&fromJSON), &fromCBOR)); err != nil {
				t.Fatal(err)
			}
			if err := fromCBOR.Verify(authority); (err == nil) != testCase.isValid {
				t.Errorf("Verify() = %v, expected validity %v", err, testCase.isValid)
			}
		})
	}
}

func TestStatementSetIsIndependentOfOrder(t *testing.T) {
	root, renewed := NewRootIssuer(testAuthority), testDelegation
	renewed.IssuedAt++
	renewed = renewed.Sign(testAuthority)
	statements := []Statement{
		testDelegation.ToStatement(), renewed.ToStatement(),
		root.SignStatement(KindFeatureLevel, PublicKey{}, 2, nil), root.SignStatement(KindFeatureLevel, PublicKey{}, 3, nil),
		root.SignStatement(99, PublicKey{}, 1, []byte("a")), root.SignStatement(99, PublicKey{}, 1, []byte("b")),
		Delegation{Role: RoleNotary, PublicKey: renewed.PublicKey, IssuedAt: 9}.Sign(testAuthority).ToStatement(),
		root.SignStatement(KindNotaryRevocation, renewed.PublicKey, 1, nil),
	}
	expected, random := NewStatementSet(statements), rand.New(rand.NewPCG(1, 1))
	level, registrars, notaries := expected.GetFeatureLevel(), expected.ListDelegations(RoleRegistrar), expected.ListDelegations(RoleNotary)
	if level != 3 || !reflect.DeepEqual(registrars, []Delegation{renewed}) || len(notaries) > 0 {
		t.Errorf("level %d, registrars %+v and notaries %+v, expected 3, the renewed one and none", level, registrars, notaries)
	}
	for range 50 {
		actual := NewStatementSet(nil)
		for _, index := range random.Perm(len(statements)) {
			merged := actual.Merge(statements[index : index+1])
			if isCovered := actual.Covers(&statements[index]); isCovered != (merged.GetDigest() == actual.GetDigest()) {
				t.Fatalf("Covers(statement %d) = %v, but the digest went from %x to %x", index, isCovered, actual.GetDigest(), merged.GetDigest())
			}
			actual = merged
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("merged set is %+v, expected %+v", actual, expected)
		}
	}
}
