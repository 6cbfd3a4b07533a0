package identity

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestParseNetworkRejectsEditedRecords(t *testing.T) {
	for _, testCase := range []struct {
		edit     func(*Network)
		expected string
	}{
		{func(*Network) {}, ""},
		{func(n *Network) { n.FoundersSignature = nil }, ""},
		{func(n *Network) { n.Founders[0].Signature[0]++; n.FoundersSignature = nil }, "founders[0]"},
		{func(n *Network) { n.Founders[0].Signature[0]++; n.SignFounders(DeriveKey(Seed{2})) }, "founders[0]"},
		// The authority's signature of the list replaces the checks of its records.
		{func(n *Network) { n.Founders[0].Signature[0]++; n.SignFounders(DeriveKey(Seed{1})) }, ""},
		{func(n *Network) { n.Founders[0].State = StateDeparted }, "founders[0]"},
		{func(n *Network) { n.Founders[0].Addresses = []string{"/ip4/127.0.0.1/tcp/1"} }, "founders[0]"},
		{func(n *Network) { n.Founders[0].Certificate.Position[0]++ }, "founders[0]"},
		{func(n *Network) { n.Founders[0].Evictions = make([]EvictionVote, 1) }, "founders[0]"},
		{func(n *Network) { n.Revocations[0].State = StateActive }, "revocations[0]"},
	} {
		authority := DeriveKey(Seed{1})
		certificate := IssueCertificate(authority, DeriveKey(Seed{2}).Public(), placement.Position{1})
		network := Network{
			Version: NetworkFormatVersion, Authority: authority.Public(), Hour: Duration(time.Hour),
			Founders: []Member{NewFounder(authority, certificate, nil)}, Revocations: []Member{NewRevocation(authority, certificate, RevocationLost)},
		}
		network.SignFounders(authority)
		testCase.edit(&network)
		content, err := json.Marshal(network)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := ParseNetwork(content); (err == nil) != (testCase.expected == "") || err != nil && !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("ParseNetwork(%s) returned error %v, expected %q", content, err, testCase.expected)
		}
	}
}
