package identity

import (
	"cmp"
	"errors"
	"math"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestRevocationsAscendByKindAndStage(t *testing.T) {
	authority, key := DeriveKey(Seed{1}), DeriveKey(Seed{2})
	certificate := IssueCertificate(authority, key.Public(), placement.Position{1})
	plain := NewRevocation(authority, certificate, RevocationPlain)
	ascending := []struct {
		name      string
		member    Member
		isPending bool
	}{
		{"plain", plain, true},
		{"notified", plain.Acknowledge(authority.Public(), key, StageNotified), true},
		{"handed over", plain.Acknowledge(authority.Public(), key, StageHandedOver), false},
		{"earlier release", Member{Certificate: certificate, Incarnation: math.MaxUint64, State: StateRevoked}.Sign(authority.Public(), authority), false},
		{"stolen", NewRevocation(authority, certificate, RevocationStolen), true},
		{"stolen and lost", NewRevocation(authority, certificate, RevocationStolen.Merge(RevocationLost)), false},
	}
	for index, testCase := range ascending {
		if err := testCase.member.Verify(authority.Public()); err != nil {
			t.Errorf("%s: Verify() = %v, expected nil", testCase.name, err)
		}
		if actual := testCase.member.IsPendingRevocation(); actual != testCase.isPending {
			t.Errorf("%s: IsPendingRevocation() = %v, expected %v", testCase.name, actual, testCase.isPending)
		}
		for otherIndex, other := range ascending {
			if actual, expected := CompareMembers(&testCase.member, &other.member), cmp.Compare(index, otherIndex); actual != expected {
				t.Errorf("CompareMembers(%s, %s) = %d, expected %d", testCase.name, other.name, actual, expected)
			}
		}
	}
}

func TestInvalidAcknowledgementsAreRejected(t *testing.T) {
	authority, key := DeriveKey(Seed{1}), DeriveKey(Seed{2})
	network, certificate := authority.Public(), IssueCertificate(authority, key.Public(), placement.Position{1})
	plain := NewRevocation(authority, certificate, RevocationPlain)
	raised := plain.Acknowledge(network, key, StageNotified)
	raised.Acknowledgement.Stage = StageHandedOver
	for name, member := range map[string]Member{
		"another signer":  plain.Acknowledge(network, authority, StageHandedOver),
		"another network": plain.Acknowledge(key.Public(), key, StageHandedOver),
		"raised stage":    raised,
		"unknown stage":   plain.Acknowledge(network, key, StageHandedOver+1),
		"unknown kind":    NewRevocation(authority, certificate, RevocationStolenAndLost+1),
		"stolen key":      NewRevocation(authority, certificate, RevocationStolen).Acknowledge(network, key, StageHandedOver),
		"active member":   Member{Certificate: certificate, Sequence: 1, State: StateActive}.Sign(network, key).Acknowledge(network, key, StageNotified),
	} {
		if err := member.Verify(network); !errors.Is(err, ErrInvalidMember) {
			t.Errorf("%s: Verify() = %v, expected %v", name, err, ErrInvalidMember)
		}
	}
}
