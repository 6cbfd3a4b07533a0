package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

var attestationVote = voteKind{"depositor's receipt", func(f *guardFixture) transport.Message {
	return wire.Encode(wire.MethodAttest, &wire.Attest{Group: f.computeGroupID(), Keys: []record.Key{f.saved.Key}})
}, wire.StatusOK}

// requireSignerCount collects the receipt of tracked, and requires that expectedCount signatures verify. Zero requires an error.
func (f *guardFixture) requireSignerCount(tracked *trackedRecord, expectedCount int) {
	var document receipt.Document
	f.callThrough(f.getFarthest(), func(entry *member, tracked *trackedRecord) {
		document = entry.run.node.CollectReceipts([]record.Key{tracked.Key})
	}, tracked)
	verifier := receipt.NewVerifier(&identity.Network{Authority: f.authority.Public()})
	f.require(verifier.AddDocument(&document) == nil && len(document.Records) == 1, "invalid document %+v", document)
	item := &document.Records[0]
	verdict, err := verifier.VerifyRecord(item)
	f.require(verdict.SignerCount == expectedCount && (item.Error == "") == (expectedCount > 0),
		"the receipt has %d signers and error %v, expected %d", verdict.SignerCount, err, expectedCount)
	f.require(err != nil || int(item.Size) == len(tracked.Data), "size is %d, expected %d", item.Size, len(tracked.Data))
}

func TestAttestationNeedsAWriteQuorumOfHolders(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "holders stop", guardMemberCount, func(f *guardFixture) {
		f.requireSignerCount(f.createRecordInGroup(), 0)
		f.requireSignerCount(f.saved, groupSize)
		f.stopNode(f.nearest[0], true)
		resume := f.pauseNode(f.nearest[1])
		f.requireSignerCount(f.saved, writeQuorum)
		f.limitResponders(wire.MethodAttest, f.getFarthest(), f.nearest[3:]...)
		f.requireSignerCount(f.saved, 0)
		resume()
	})
	runGuardTest(t, "holders lie", guardMemberCount, func(f *guardFixture) {
		for index, liar := range f.nearest[:2] {
			// The first signs a wrong size, and the second sends the right size with that signature.
			signature := liar.key.Sign(receipt.BuildMessage(f.authority.Public(), f.saved.Key, 1, 0))
			attestation := wire.Attestation{Key: f.saved.Key, Size: []uint32{1, guardRecordSize}[index], Signature: signature}
			f.replaceReplies(wire.MethodAttest, f.getFarthest(),
				wire.Encode(wire.StatusOK, &wire.AttestReply{Attestations: []wire.Attestation{attestation}}),
				slices.Delete(slices.Clone(f.nearest), index, index+1)...)
		}
		f.requireSignerCount(f.saved, writeQuorum)
	})
}

func TestAttestationIsCheckedAfterDiskAccess(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name       string
		interrupt  func(f *guardFixture, voter *member)
		isExpected bool
	}{
		{"no change", func(f *guardFixture, _ *member) { f.sleep(10 * time.Millisecond) }, true},
		{"group changes", func(f *guardFixture, voter *member) { f.announceState(f.nearest[1], identity.StateDeparted, voter) }, false},
		{"lease expires", func(f *guardFixture, voter *member) { f.expireLease(voter) }, false},
	} {
		runGuardTest(t, testCase.name, guardMemberCount, func(f *guardFixture) {
			voter := f.nearest[0]
			var waitForReply func() transport.Message
			startRequest := func() { waitForReply = f.startRequest(f.getFarthest(), voter, attestationVote.buildRequest(f)) }
			release := f.blockDisk(voter, storeDirectory, startRequest, memfs.OperationRead)
			testCase.interrupt(f, voter)
			release()
			f.requireVoteInReply(waitForReply(), testCase.isExpected, attestationVote)
		})
	}
}
