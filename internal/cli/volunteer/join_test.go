package volunteer

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func TestRegistrarCannotSubstituteAnotherNetwork(t *testing.T) {
	authority, key, other := identity.GenerateKey(), identity.GenerateKey(), identity.GenerateKey()
	for index, testCase := range []struct {
		network, issuer, admitted identity.PrivateKey
		isAccepted                bool
	}{
		{authority, authority, key, true},
		{other, other, key, false},
		{other, authority, key, false},
		{authority, other, key, false},
		{authority, authority, other, false},
	} {
		certificate := identity.IssueCertificate(testCase.issuer, testCase.admitted.Public(), placement.Position{1})
		networkFile := fmt.Appendf(nil, `{"version": 3, "authority": "%s", "hour": "1h"}`, testCase.network.Public())
		call := func(uint32) (*wire.RedeemInvitationReply, []byte, error) {
			return &wire.RedeemInvitationReply{Certificate: certificate}, networkFile, nil
		}
		if _, err := fetchCredentials(authority.Public(), key, call); (err == nil) != testCase.isAccepted {
			t.Errorf("case %d: fetchCredentials() = %v, expected acceptance %v", index, err, testCase.isAccepted)
		}
	}
}

func TestFoundersArriveInVerifiedPages(t *testing.T) {
	authority, key := identity.GenerateKey(), identity.GenerateKey()
	network := identity.Network{Version: identity.CurrentNetworkVersion, Authority: authority.Public(), Hour: identity.Duration(time.Hour)}
	for _, position := range placement.SpreadPositions(wire.FounderPageCount + 5) {
		network.Founders = append(network.Founders, identity.NewFounder(authority, identity.IssueCertificate(authority, identity.PublicKey(position), position), nil))
	}
	network.SignFounders(authority)
	founders := network.Founders
	network.Founders = founders[:3]
	networkFile, err := json.Marshal(network)
	if err != nil {
		t.Fatal(err)
	}
	for expectedText, edit := range map[string]func(*wire.RedeemInvitationReply){
		"":                 func(*wire.RedeemInvitationReply) {},
		"founders[3]":      func(r *wire.RedeemInvitationReply) { r.Founders[0].Addresses = []string{"/ip4/127.0.0.1/tcp/1"} },
		"sent 1 founders":  func(r *wire.RedeemInvitationReply) { r.Founders = r.Founders[:1] },
		"expected at most": func(r *wire.RedeemInvitationReply) { r.RemainingFounderCount = maxFounderCount + 1 },
	} {
		credentials, err := fetchCredentials(authority.Public(), key, func(index uint32) (*wire.RedeemInvitationReply, []byte, error) {
			reply := &wire.RedeemInvitationReply{
				Certificate: identity.IssueCertificate(authority, key.Public(), placement.Position{1}), RemainingFounderCount: uint32(len(founders) - 3),
				Founders: slices.Clone(founders[index:min(int(index)+wire.FounderPageCount, len(founders))]),
			}
			edit(reply)
			return reply, networkFile, nil
		})
		if (err == nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
			t.Errorf("fetchCredentials returned error %v, expected %q", err, expectedText)
		} else if err == nil && len(credentials.Network.Founders) != len(founders) {
			t.Errorf("the network has %d founders, expected %d", len(credentials.Network.Founders), len(founders))
		}
	}
}
