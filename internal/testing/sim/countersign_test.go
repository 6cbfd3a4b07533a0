package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// requestCountersignature returns the signers that receiver states to be in the group of f.saved, or zero for a refusal.
func (f *guardFixture) requestCountersignature(receiver *member, signers ...*member) receipt.SignerMask {
	claim := receipt.Claim{Key: f.saved.Key}
	for _, signer := range signers {
		claim.Signers = append(claim.Signers, signer.key.Public())
	}
	message := f.callHandler(f.members[4], receiver, wire.Encode(wire.MethodCountersign, wire.NewCountersign([]receipt.Claim{claim})))
	if wire.Status(message.Kind) != wire.StatusOK {
		return 0
	}
	reply, err := wire.Decode[wire.CountersignReply](message)
	requireSuccess(err)
	return reply.Results[0].GroupSigners
}

func TestNotaryCountersignsOnlyAWriteQuorumOfTheGroup(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		notary, quorum := f.members[0], f.nearest[:writeQuorum]
		expect := func(name string, expected receipt.SignerMask, receiver *member, signers ...*member) {
			actual := f.requestCountersignature(receiver, signers...)
			f.require(actual == expected, "%s: the signers in the group are %b, expected %b", name, actual, expected)
		}
		expect("a quorum", 0b11111, notary, quorum...)
		expect("a quorum and an outsider", 0b111110, notary, append([]*member{f.getFarthest()}, quorum...)...)
		expect("4 and 3 outsiders", 0, notary, f.nearest[3:3+groupSize]...)
		expect("a repeated signer", 0, notary, quorum[0], quorum[0], quorum[1], quorum[2], quorum[3])
		expect("an ordinary member", 0, f.members[3], quorum...)
		resume := f.expireLease(notary)
		expect("no lease", 0, notary, quorum...)
		resume()
		f.sleep(f.networkFile.LeaseDuration())
		expect("a new lease", 0b11111, notary, quorum...)
		for _, leaver := range quorum {
			if leaver != notary && leaver != f.members[4] {
				f.announceState(leaver, identity.StateDeparted, notary)
				break
			}
		}
		expect("a former member", 0, notary, quorum...)
	})
}

func TestReceiptNeedsOneNotaryAndAWriteNone(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		entry, requestCount := f.members[5], 0
		expectNotaryCount := func(expected int) {
			var document receipt.Document
			f.callInProcess(entry, func() { document = entry.run.node.CollectReceipts([]record.Key{f.saved.Key}) })
			file, err := receipt.VerifyFile(f.networkFile, func(yield func(*receipt.Document, error) bool) { yield(&document, nil) })
			f.require(file != nil && file.Records[0].NotaryCount == expected && (err == nil) == (expected > 0) && (document.Records[0].NotaryError == "") == (expected > 0),
				"the receipt is %+v with error %v, expected %d notaries", file, err, expected)
		}
		f.addFilter(wire.MethodCountersign, func(*simnet.Packet, *member, *member) { requestCount++ })
		f.callThrough(entry, f.writeRecord, f.createRecord())
		f.require(requestCount == 0, "a write has sent %d packets to or from notaries", requestCount)
		expectNotaryCount(3)
		f.addFilter(wire.MethodCountersign, func(packet *simnet.Packet, sender, _ *member) {
			if packet.Request != nil && sender != f.members[0] {
				packet.Delay += 300 * time.Millisecond
			}
		})
		expectNotaryCount(3)
		f.dropRequests(wire.MethodCountersign, func(_, receiver *member) bool { return receiver != f.members[0] })
		expectNotaryCount(1)
		f.dropAllRequests(wire.MethodCountersign)
		expectNotaryCount(0)
	})
}

// This is the premise of the argument in journal/bugs/k116-forged-receipts.md: no signature depends on a stored copy, or on the real time.
func TestSignersKeysReproduceAnHonestReceipt(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		var document receipt.Document
		f.callInProcess(f.members[5], func() { document = f.members[5].run.node.CollectReceipts([]record.Key{f.saved.Key}) })
		item, authority := &document.Records[0], f.authority.Public()
		f.require(len(item.Countersignatures) == notaryCount, "the record is %+v, expected %d countersignatures", item, notaryCount)
		var signers []identity.PublicKey
		for _, honest := range item.Signatures {
			signer := f.selectMembers(func(m *member) bool { return m.certificate.Position == honest.Signer })[0]
			signers = append(signers, signer.key.Public())
			f.require(signer.key.Sign(receipt.BuildMessage(authority, item.Key, item.Size, honest.SignedAt)) == honest.Signature, "the signature of %v differs", signer)
		}
		for _, honest := range item.Countersignatures {
			notary, message := f.membersByKey[honest.Notary], receipt.NewClaim(item, signers).BuildMessage(authority, honest.SignedAt, honest.GroupSigners)
			f.require(notary.key.Sign(message) == honest.Signature, "the countersignature of %v differs", notary)
		}
	})
}

func TestLargeReceiptOutlastsAQueueToTheNotaries(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		f.addFilter(wire.MethodCountersign, func(packet *simnet.Packet, _, _ *member) {
			if packet.Request == nil {
				packet.Delay += 8 * time.Second
			}
		})
		var document receipt.Document
		f.callInProcess(f.members[5], func() {
			document = f.members[5].run.node.CollectReceipts(slices.Repeat([]record.Key{f.saved.Key}, receipt.MaxKeyCount))
		})
		f.require(len(document.Records[0].Countersignatures) == 3, "the first record is %+v, expected 3 countersignatures", document.Records[0])
	})
}
