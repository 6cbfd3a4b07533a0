package datadir

import (
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestAdvertisedAddressesMustFitAMemberRecord(t *testing.T) {
	address := []string{"/ip4/192.0.2.1/tcp/7420"}
	for name, testCase := range map[string]struct {
		addresses []string
		isValid   bool
	}{
		"at the limit": {slices.Repeat(address, identity.MaxAddressCount), true},
		"too many":     {slices.Repeat(address, identity.MaxAddressCount+1), false},
		"too long":     {[]string{"/dns4/" + strings.Repeat("a", identity.MaxAddressLength) + "/tcp/7420"}, false},
	} {
		config := NewConfig()
		config.Capacity, config.Peers.Advertise = MinCapacity, testCase.addresses
		if err := config.Validate(); (err == nil) != testCase.isValid || err != nil && !strings.Contains(err.Error(), "peers.advertise") {
			t.Errorf("%s: error %v, expected isValid %t or an error that names peers.advertise", name, err, testCase.isValid)
		}
	}
}

func TestAdvertisedAddressesMustBeDialable(t *testing.T) {
	for address, isValid := range map[string]bool{
		"/ip4/127.0.0.1/tcp/1": true, "/dns/node.example/tcp/7420": true, "/ip6zone/eth0/ip6/fe80::1/tcp/7420": true,
		"/ip4/127.0.0.1/udp/7420/quic-v1": false, "/ip4/127.0.0.1": false, "/tcp/7420": false, "/ip4/127.0.0.1/tcp/7420/ws": false,
		"/ip4/0.0.0.0/tcp/7420": false, "/ip6/::/tcp/7420": false, "/ip4/224.0.0.1/tcp/7420": false, "/ip4/127.0.0.1/tcp/0": false,
	} {
		config := NewConfig()
		config.Capacity, config.Peers.Advertise = MinCapacity, []string{address}
		if err := config.Validate(); (err == nil) != isValid || err != nil && !strings.Contains(err.Error(), address) {
			t.Errorf("%s: error %v, expected isValid %t or an error that names the address", address, err, isValid)
		}
	}
}
