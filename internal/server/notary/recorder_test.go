package notary

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// newTestConfig returns the configuration of testKey, the only notary of a network in which every key is a member.
func newTestConfig() *Config {
	return &Config{
		Runtime: sched.System{}, Key: testKey, Membership: presentMembership{},
		Network: &identity.Network{
			Hour: identity.Duration(6 * testTolerance), Founders: []identity.Member{*presentMembership{}.FindSender(testKey.Public())},
		},
		GetStatements: func() *identity.StatementSet { return identity.NewStatementSet(nil) },
	}
}

func newTestRecorder() *Recorder {
	recorder := newRecorder(newTestConfig(), nil, func(proof.SignedHead) {})
	recorder.receipt.StartedAt = int64(10 * rotationAge)
	return recorder
}

func TestNotaryAcceptsOnlyGenuineRecentHeads(t *testing.T) {
	member, collector := identity.DeriveKey(identity.Seed{2}), identity.DeriveKey(identity.Seed{3})
	limit := newTestRecorder().receipt.StartedAt - int64(maxRelayedAge)
	sign := func(deletionCount, logStartedAt int64) proof.SignedHead {
		return proof.SignHead(identity.PublicKey{}, member, proof.LogHead{DeletionCount: deletionCount}, logStartedAt)
	}
	altered, redated := sign(1, limit), sign(1, limit-1)
	altered.Head.DeletionCount, redated.LogStartedAt = 2, limit
	for name, testCase := range map[string]struct {
		sender     identity.PrivateKey
		head       proof.SignedHead
		isExpected bool
	}{
		"relayed":                    {collector, sign(1, limit), true},
		"replayed":                   {collector, sign(1, limit-1), false},
		"own, without a checkpoint":  {member, sign(1, 0), true},
		"altered":                    {collector, altered, false},
		"redated":                    {collector, redated, false},
		"without deletions":          {member, sign(0, limit), false},
		"count above 5 bytes of log": {member, sign(1<<40, limit), false},
	} {
		recorder, request := newTestRecorder(), &wire.RecordHeads{Heads: []proof.SignedHead{testCase.head}}
		reply := must(wire.Decode[wire.RecordHeadsReply](recorder.HandleHeads(presentMembership{}.FindSender(testCase.sender.Public()), request)))
		if reply.Accepted.Get(0) != testCase.isExpected || (len(recorder.heads) == 1) != testCase.isExpected {
			t.Errorf("%s: accepted = %t with %d pending heads, expected %t", name, reply.Accepted.Get(0), len(recorder.heads), testCase.isExpected)
		}
	}
}
