package sim

import (
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestMalformedProofListIsAViolation(t *testing.T) {
	t.Parallel()
	challenge, proof := wire.EncodeList(wire.MethodChallenge, wire.Challenge{}), wire.Encode(wire.StatusOK, &wire.ChallengeReply{})
	for name, testCase := range map[string]struct {
		request, reply transport.Message
		// expectedDetail is empty for no violation.
		expectedDetail string
	}{
		"well-formed":         {challenge, wire.JoinReplies(proof), ""},
		"undecodable request": {transport.Message{Kind: challenge.Kind}, wire.JoinReplies(proof), "the request has error"},
		"undecodable list":    {challenge, wire.StatusOK.NewReply(), "the reply has error"},
		"undecodable proof":   {challenge, wire.JoinReplies(wire.StatusOK.NewReply()), "malformed proof"},
		"too many replies":    {challenge, wire.JoinReplies(proof, proof), "2 replies to 1 challenges"},
		"too few replies":     {wire.EncodeList(wire.MethodChallenge, wire.Challenge{}, wire.Challenge{}), wire.JoinReplies(proof), "1 replies to 2 challenges"},
	} {
		violation := runScript(1, Options{}, func(s *simulation) {
			f := newGuardFixture(s, guardMemberCount)
			pruner, prover := f.members[0].certificate.PublicKey, f.members[1].certificate.PublicKey
			request := &simnet.Packet{From: pruner, To: prover, Message: testCase.request}
			s.observeDelivery(request)
			s.observeSend(&simnet.Packet{From: prover, To: pruner, Message: testCase.reply, Request: request})
		}).Violation
		if (violation == nil) != (testCase.expectedDetail == "") || violation != nil && !strings.Contains(violation.Detail, testCase.expectedDetail) {
			t.Errorf("%s: the violation is %v, expected %q", name, violation, testCase.expectedDetail)
		}
	}
}
