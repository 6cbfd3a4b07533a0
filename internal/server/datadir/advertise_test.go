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
