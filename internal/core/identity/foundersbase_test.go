package identity

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func createNetworkWithBase() *Network {
	network := &Network{Authority: testAuthority.Public(), Hour: Duration(time.Hour)}
	for index := range byte(4) {
		certificate := IssueCertificate(testAuthority, PublicKey{index}, placement.Position{index})
		network.Founders = append(network.Founders, NewFounder(testAuthority, certificate, []string{"/ip4/127.0.0.1/tcp/1"}))
	}
	network.SignFoundersBase(testAuthority, FoundersBase{SHA256: record.Key{1}, SizeBytes: 5000, FounderCount: 10})
	return network
}

func TestParseNetworkRejectsAnEditedFoundersBase(t *testing.T) {
	const unsigned, wrongVersion = "not as the authority signed them", "founders_base is in every file of version 4"
	for name, testCase := range map[string]struct {
		edit     func(*Network)
		expected string
	}{
		"no edit":  {func(*Network) {}, ""},
		"settings": {func(n *Network) { n.SpareBytes = 1 }, ""},
		"statements": {func(n *Network) {
			n.SetStatements([]Statement{NewRootIssuer(testAuthority).SignStatement(KindFeatureLevel, PublicKey{}, 1, nil)})
		}, ""},
		"hash":              {func(n *Network) { n.FoundersBase.SHA256[0]++ }, unsigned},
		"size":              {func(n *Network) { n.FoundersBase.SizeBytes++ }, unsigned},
		"count":             {func(n *Network) { n.FoundersBase.FounderCount++ }, unsigned},
		"another signer":    {func(n *Network) { n.SignFoundersBase(GenerateKey(), *n.FoundersBase) }, unsigned},
		"another notary":    {func(n *Network) { n.Founders = n.Founders[1:] }, unsigned},
		"list's signature":  {func(n *Network) { n.FoundersBase.SHA256[0]++; n.SignFounders(testAuthority) }, unsigned},
		"no base":           {func(n *Network) { n.FoundersBase = nil }, wrongVersion},
		"an older version":  {func(n *Network) { n.Version = CurrentNetworkVersion }, wrongVersion},
		"other ring counts": {func(n *Network) { n.RingCount = 2 }, "ring count of 1"},
	} {
		network := createNetworkWithBase()
		testCase.edit(network)
		content, err := json.Marshal(network)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := ParseNetwork(content); (err == nil) != (testCase.expected == "") || err != nil && !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("%s: ParseNetwork returned error %v, expected %q", name, err, testCase.expected)
		}
	}
}

func FuzzParseNetwork(f *testing.F) {
	signed := createNetworkWithBase()
	content, err := json.Marshal(signed)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		network, err := ParseNetwork(content)
		if err != nil || network.Version != foundersBaseVersion || network.Authority != signed.Authority {
			return
		}
		if !reflect.DeepEqual(network.FoundersBase, signed.FoundersBase) || !reflect.DeepEqual(ListNotaries(network, NewStatementSet(nil)), ListCountersigners(signed)) {
			t.Errorf("accepted the base %+v with the founders %+v, which the authority has not signed", network.FoundersBase, network.Founders)
		}
	})
}
