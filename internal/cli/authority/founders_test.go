package authority

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/server/founderfile"
)

func TestAuthorityKnowsTheFoundersThatItDoesNotList(t *testing.T) {
	directory, peers := t.TempDir(), listFounders(8)
	_, err := Create(directory, Settings{Hour: time.Hour, MaxListedFounderCount: 4}, peers)
	requireSuccess(t, err)
	issuer, err := Open(directory)
	requireSuccess(t, err)
	defer issuer.Close()
	admissions, err := issuer.Admit(t.Context(), []Applicant{{PublicKey: peers[7].PublicKey}, {PublicKey: identity.GenerateKey().Public()}})
	requireSuccess(t, err)
	if !issuer.IsFounder(admissions[0].Certificate) || issuer.IsFounder(admissions[1].Certificate) {
		t.Error("IsFounder is false for the last founder, or true for a later member")
	}
	_, err = issuer.Delegate(DelegationRequest{Role: identity.RoleNotary, PublicKey: peers[7].PublicKey}, time.Now())
	requireSuccess(t, err)
	requireSuccess(t, issuer.load())
	if founders, err := founderfile.ListFounders(directory, issuer.GetNetwork()); err != nil || len(founders) != 8 || len(issuer.GetNetwork().Founders) != 4 {
		t.Errorf("got %d founders, of which %d are listed, and error %v; expected 8 and 4", len(founders), len(issuer.GetNetwork().Founders), err)
	}
}
