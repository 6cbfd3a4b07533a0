package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// displaceHolder returns a holder of the saved record that two newcomers have displaced, so that one departure does not return it
// to the group. Its challenges fail until removeFilters.
func (f *guardFixture) displaceHolder() *member {
	pruner := f.nearest[groupSize-1]
	f.limitResponders(wire.MethodChallenge, pruner)
	f.joinAtKey()
	f.joinAtKey()
	f.sleep(settleDuration)
	return pruner
}

func (f *guardFixture) requireDeletion(pruner *member, isExpected bool) {
	startedAt := f.scheduler.Now()
	// A comparison from an earlier view can fetch the record again between two polls.
	isDeleted := f.waitUntil(2*settleDuration, 10*time.Millisecond, func() bool {
		return !pruner.disk.keys[f.saved.Key] || pruner.missingSince[f.saved.Key] >= startedAt
	})
	f.require(isDeleted == isExpected, "isDeleted = %t on %v, expected %t", isDeleted, pruner, isExpected)
}

// voteInTransientView returns pruner to the group for just long enough to give a vote of kind.
func (f *guardFixture) voteInTransientView(pruner *member, kind voteKind) {
	newcomers := f.nearest[:2]
	for _, newcomer := range newcomers {
		f.announceState(newcomer, identity.StateLeaving, pruner)
	}
	f.requireVote(pruner, true, kind)
	for _, newcomer := range newcomers {
		f.announceState(newcomer, identity.StateActive, pruner)
	}
	// A view follows pushed arrivals after a delay. Until then the pruner retains the key, which would hide a missing cancellation.
	isDisplaced := f.waitUntil(f.networkFile.ProofLifetime()/2, time.Millisecond, func() bool { return pruner.run.node.GetStatus().SurplusCount > 0 })
	f.require(isDisplaced, "%v has no surplus after the newcomers' return", pruner)
}

func TestAuditIsCheckedAtDeletion(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name string
		// interrupt runs while pruner, which has its proofs, writes the intent.
		interrupt  func(f *guardFixture, pruner *member)
		isExpected bool
	}{
		{"no change", func(f *guardFixture, _ *member) { f.sleep(f.networkFile.ProofLifetime() / 2) }, true},
		{"proofs expire", func(f *guardFixture, _ *member) { f.sleep(f.networkFile.ProofLifetime()) }, false},
		{"a prover leaves the group", func(f *guardFixture, pruner *member) { f.announceState(f.nearest[0], identity.StateLeaving, pruner) }, false},
		{"the seventh member leaves the group", func(f *guardFixture, pruner *member) {
			f.announceState(f.nearest[proofQuorum], identity.StateLeaving, pruner)
		}, true},
		{"pruner retains the key", func(f *guardFixture, pruner *member) {
			f.callThrough(pruner, func(*member, *trackedRecord) {
				err := pruner.run.node.ApplyRevocations([]identity.Member{identity.NewRevocation(f.authority, pruner.certificate, identity.RevocationLost)})
				f.require(err == nil, "ApplyRevocations: %v", err)
			}, nil)
		}, false},
		{"pruner gives a proof", func(f *guardFixture, pruner *member) { f.voteInTransientView(pruner, proofVote) }, false},
		{"pruner gives a receipt", func(f *guardFixture, pruner *member) { f.voteInTransientView(pruner, duplicateReceiptVote) }, false},
		{"pruner attests", func(f *guardFixture, pruner *member) { f.voteInTransientView(pruner, attestationVote) }, false},
		{"pruner confirms its copy", func(f *guardFixture, pruner *member) { f.voteInTransientView(pruner, confirmationVote) }, false},
	} {
		runGuardTest(t, testCase.name, guardMemberCount, func(f *guardFixture) {
			pruner := f.displaceHolder()
			release := f.blockDisk(pruner, prunelog.Directory, func() {
				f.removeFilters()
				f.limitResponders(wire.MethodChallenge, pruner, f.nearest[:proofQuorum]...)
			}, memfs.OperationSync)
			f.limitResponders(wire.MethodChallenge, pruner)
			f.dropGossip()
			testCase.interrupt(f, pruner)
			release()
			f.requireDeletion(pruner, testCase.isExpected)
		})
	}
}

func TestDeletionNeedsSixValidProofs(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func(*wire.ChallengeReply) transport.Message{
		"refusal": func(*wire.ChallengeReply) transport.Message { return wire.StatusRefused.NewReply() },
		"invalid signature": func(reply *wire.ChallengeReply) transport.Message {
			reply.Signature[0] ^= 1
			return wire.Encode(wire.StatusOK, reply)
		},
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			pruner := f.displaceHolder()
			isAltered := map[*member]bool{f.nearest[0]: true, f.nearest[1]: true}
			f.removeFilters()
			f.addFilter(wire.MethodChallenge, func(packet *simnet.Packet, sender, _ *member) {
				if packet.Request == nil || !isAltered[sender] {
					return
				}
				messages := wire.SplitReplies(packet.Message, len(listChallenges(packet.Request.Message)))
				for index, message := range messages {
					if reply, err := wire.Decode[wire.ChallengeReply](message); err == nil {
						messages[index] = alter(reply)
					}
				}
				packet.Message = wire.JoinReplies(messages...)
			})
			f.requireDeletion(pruner, false)
			isAltered[f.nearest[0]] = false
			f.checkConvergence()
		})
	}
}

func TestEachAuditDrawsNewNonce(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "retry after expiry", guardMemberCount, func(f *guardFixture) {
		pruner := f.nearest[groupSize-1]
		f.limitResponders(wire.MethodChallenge, pruner) // The first sync then is that of an intent, not of a new file.
		f.joinAtKey()
		f.sleep(settleDuration)
		release := f.blockDisk(pruner, prunelog.Directory, f.removeFilters, memfs.OperationSync)
		f.sleep(f.networkFile.ProofLifetime())
		nonceCount := len(f.challenges)
		release()
		f.requireDeletion(pruner, true)
		f.require(len(f.challenges) > nonceCount, "%v repeated a nonce", pruner)
	})
}
