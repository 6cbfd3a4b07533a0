package volunteer

import (
	"fmt"
	"testing"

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
		reply := wire.Encode(wire.StatusOK, &wire.RedeemInvitationReply{Certificate: certificate})
		reply.Body = fmt.Appendf(nil, `{"version": 3, "authority": "%s", "hour": "1h"}`, testCase.network.Public())
		if _, err := parseReply(reply, authority.Public(), key); (err == nil) != testCase.isAccepted {
			t.Errorf("case %d: parseReply() = %v, expected acceptance %v", index, err, testCase.isAccepted)
		}
	}
}
