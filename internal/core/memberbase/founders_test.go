package memberbase

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestLargeNetworkListsNotariesAndContacts(t *testing.T) {
	authority := identity.GenerateKey()
	var founders []identity.Member
	for index, position := range slices.Backward(placement.SpreadPositions(200)) {
		publicKey := identity.PublicKey{7: byte(index / 2), 8: byte(index)} // Each pair has one entry key in the base.
		founders = append(founders, identity.NewFounder(authority, identity.IssueCertificate(authority, publicKey, position), []string{"/ip4/127.0.0.1/tcp/1"}))
	}
	for maxListedCount, expectedCount := range map[int]int{200: 200, 199: contactCount, 1: 3} {
		network := &identity.Network{Version: identity.CurrentNetworkVersion, Authority: authority.Public(), Hour: identity.Duration(time.Hour), Founders: founders}
		content, err := SignFounders(network, authority, maxListedCount)
		if err == nil {
			err = network.Verify()
		}
		if err != nil || len(network.Founders) != expectedCount || (content == nil) != (expectedCount == 200) {
			t.Fatalf("limit %d: got %d listed founders, a base of %d bytes and error %v, expected %d", maxListedCount, len(network.Founders), len(content), err, expectedCount)
		}
		if !reflect.DeepEqual(network.ListFoundingNotaries(), founders[:3]) {
			t.Errorf("limit %d: the notaries are %+v, expected the first 3 founders", maxListedCount, network.ListFoundingNotaries())
		}
		var base *Base
		if content != nil {
			if base, err = Open(content, Hash(network.FoundersBase.SHA256), nil); err != nil {
				t.Fatal(err)
			}
			if CheckFounders(network, nil) == nil || CheckFounders(network, NewEmpty(1)) == nil {
				t.Errorf("limit %d: CheckFounders accepts a missing base or another one", maxListedCount)
			}
		}
		findFounder := NewFounderFinder(network, base)
		if err := CheckFounders(network, base); err != nil || findFounder(identity.PublicKey{8: 2}) != nil {
			t.Errorf("limit %d: CheckFounders returned %v, or an unknown key is a founder's", maxListedCount, err)
		}
		for index := range founders {
			if actual := findFounder(founders[index].Certificate.PublicKey); !reflect.DeepEqual(actual, &founders[index]) {
				t.Fatalf("limit %d: founder %d is %+v, expected %+v", maxListedCount, index, actual, founders[index])
			}
		}
	}
}
