package identity

import (
	"errors"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestVerifyMember(t *testing.T) {
	authority, key, other := DeriveKey(Seed{1}), DeriveKey(Seed{2}), DeriveKey(Seed{3})
	network, certificate := authority.Public(), IssueCertificate(authority, key.Public(), placement.Position{7})
	joining := Member{Certificate: certificate, Addresses: []string{"/ip4/127.0.0.1/tcp/1"}, Incarnation: 1, State: StateJoining}.Sign(network, key)
	alter := func(change func(*Member)) Member {
		member := joining
		change(&member)
		return member
	}
	for _, testCase := range []struct {
		name     string
		member   Member
		expected error
	}{
		{"signed by the member", joining, nil},
		{"founder", NewFounder(authority, certificate, nil), nil},
		{"revocation", NewRevocation(authority, certificate, RevocationLost), nil},
		{"founder record signed by the member", NewFounder(authority, certificate, nil).Sign(network, key), ErrInvalidMember},
		{"revocation signed by the member", NewRevocation(authority, certificate, RevocationLost).Sign(network, key), ErrInvalidMember},
		{"incarnation that would supersede a revocation", alter(func(m *Member) { m.Incarnation = 1<<64 - 1 }).Sign(network, key), ErrInvalidMember},
		{"altered state", alter(func(m *Member) { m.State = StateActive }), ErrInvalidMember},
		{"altered address", alter(func(m *Member) { m.Addresses = []string{"/ip4/127.0.0.1/tcp/2"} }), ErrInvalidMember},
		{"altered reach", alter(func(m *Member) { m.Reach = record.RangeSet{record.FullRange} }), ErrInvalidMember},
		{"reach that is not canonical", alter(func(m *Member) { m.Reach = record.RangeSet{{}, {}} }).Sign(network, key), ErrInvalidMember},
		{"self-chosen position", alter(func(m *Member) { m.Certificate.Position[0]++ }).Sign(network, key), ErrForeignCertificate},
		{"certificate of another network", alter(func(m *Member) { m.Certificate = IssueCertificate(other, key.Public(), placement.Position{7}) }).Sign(network, key), ErrForeignCertificate},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			if err := testCase.member.Verify(network); !errors.Is(err, testCase.expected) {
				t.Errorf("Verify() = %v, expected %v", err, testCase.expected)
			}
			if err := testCase.member.VerifyUpdate(network, &joining); !errors.Is(err, testCase.expected) {
				t.Errorf("VerifyUpdate() = %v, expected %v", err, testCase.expected)
			}
		})
	}
}
