package notary

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

// recordHeads sends one member's heads to a notary within one checkpoint, and returns those that it accepts and those that its log has.
func recordHeads(heads ...proof.LogHead) (accepted, recorded []proof.LogHead) {
	recorder, key := newTestRecorder(), identity.DeriveKey(identity.Seed{2})
	recorder.cache, recorder.current = &Cache{}, &openLog{encoder: networklog.NewEncoder(identity.PublicKey{}, testKey, identity.Delegation{}, 1)}
	member := presentMembership{}.FindSender(key.Public())
	for _, head := range heads {
		request := &wire.RecordHeads{Heads: []proof.SignedHead{proof.SignHead(identity.PublicKey{}, key, head, 0)}}
		if must(wire.Decode[wire.RecordHeadsReply](recorder.HandleHeads(member, request))).Accepted.Get(0) {
			accepted = append(accepted, head)
		}
	}
	update, _ := recorder.signUpdate(0, testTolerance)
	for _, head := range must(networklog.Parse(update.Content, recorder.config.Network)).ListHeads(member.Position()) {
		recorded = append(recorded, head.LogHead)
	}
	return accepted, recorded
}

func TestHeadOfAForkReplacesNoAcceptedHead(t *testing.T) {
	original := proof.LogHead{DeletionCount: 5, Hash: proof.HeadHash{1}}
	for _, count := range []int64{4, 5, 6} {
		forked := proof.LogHead{DeletionCount: count, Hash: proof.HeadHash{2}}
		accepted, recorded := recordHeads(original, forked, forked)
		if len(accepted) != 3 || len(recorded) != 2 || !slices.Contains(recorded, original) || !slices.Contains(recorded, forked) {
			t.Errorf("after a fork with count %d, the notary has accepted %v and recorded %v, expected both heads once", count, accepted, recorded)
		}
	}
}

func TestReplayedHeadsDisplaceNoLaterOne(t *testing.T) {
	heads := []proof.LogHead{{DeletionCount: 100}}
	for count := range int64(3 * maxPendingHeadCount) {
		heads = append(heads, proof.LogHead{DeletionCount: 50 - count})
	}
	accepted, recorded := recordHeads(append(heads, proof.LogHead{DeletionCount: 101})...)
	if len(accepted) != maxPendingHeadCount+1 || len(recorded) != maxPendingHeadCount ||
		!slices.Equal(recorded[maxPendingHeadCount-2:], []proof.LogHead{{DeletionCount: 100}, {DeletionCount: 101}}) {
		t.Errorf("the notary has accepted %v and recorded %v, expected %d heads that end with the counts 100 and 101", accepted, recorded, maxPendingHeadCount)
	}
}
