package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// voteKind is a receipt, a proof or an absent vote, in the cell of the saved record.
type voteKind struct {
	name         string
	buildRequest func(*guardFixture) transport.Message
	// status is that of a reply that gives the vote.
	status wire.Status
}

var (
	receiptVote = voteKind{"receipt", func(f *guardFixture) transport.Message { return f.buildWrite(f.createRecordInGroup().Record) }, wire.StatusOK}
	proofVote   = voteKind{"proof", func(f *guardFixture) transport.Message {
		return wire.EncodeList(wire.MethodChallenge, wire.Challenge{Group: f.computeGroupID(), Nonce: f.drawBytes(), Keys: []record.Key{f.saved.Key}})
	}, wire.StatusOK}
	absentVote = voteKind{"absent vote", func(f *guardFixture) transport.Message {
		unwrittenKey, _ := f.saved.Key.Next()
		return f.buildRead(unwrittenKey)
	}, wire.StatusAbsent}
	duplicateReceiptVote = voteKind{"receipt for a duplicate", func(f *guardFixture) transport.Message { return f.buildWrite(f.saved.Record) }, wire.StatusOK}

	batchReceiptVote = voteKind{"receipt in a batch", func(f *guardFixture) transport.Message {
		return f.buildWriteBatch(f.createRecordInGroup().Record)
	}, wire.StatusOK}
	confirmationVote = voteKind{"confirmation", func(f *guardFixture) transport.Message { return f.buildConfirmation(f.saved.Key) }, wire.StatusOK}

	allVotes = []voteKind{receiptVote, proofVote, absentVote, batchReceiptVote, confirmationVote}
)

func (f *guardFixture) buildWrite(item record.Record) transport.Message {
	request := wire.Encode(wire.MethodWrite, &wire.Write{Key: item.Key, Group: f.computeGroupID()})
	request.Body = item.Data
	return request
}

func (f *guardFixture) buildRead(key record.Key) transport.Message {
	return wire.Encode(wire.MethodRead, &wire.Read{Key: key, Group: f.computeGroupID()})
}

// requireVote asks voter for each of kinds, and requires that it gives the vote exactly if isExpected.
func (f *guardFixture) requireVote(voter *member, isExpected bool, kinds ...voteKind) {
	for _, kind := range kinds {
		f.requireVoteInReply(f.callHandler(f.getFarthest(), voter, kind.buildRequest(f)), isExpected, kind)
	}
}

func (f *guardFixture) requireVoteInReply(reply transport.Message, isExpected bool, kind voteKind) {
	status := wire.Status(reply.Kind)
	f.require((status == kind.status) == isExpected, "%s: reply has status %q, but isExpected = %t", kind.name, status, isExpected)
}

func TestVotePreconditions(t *testing.T) {
	t.Parallel()
	// Each function makes one precondition false.
	for name, violate := range map[string]func(f *guardFixture, voter *member){
		"same group": func(f *guardFixture, voter *member) {
			f.dropGossip()
			f.announceState(f.nearest[1], identity.StateDeparted, f.nearest[2:]...)
		},
		"lease": func(f *guardFixture, voter *member) { f.expireLease(voter) },
		"catch-up after a start": func(f *guardFixture, voter *member) {
			f.limitResponders(wire.MethodSummarize, voter)
			f.restartAndSettle(voter)
		},
		"catch-up after a lapse": func(f *guardFixture, voter *member) {
			f.limitResponders(wire.MethodSummarize, voter)
			f.expireLease(voter)()
		},
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			voter := f.nearest[0]
			violate(f, voter)
			f.requireVote(voter, false, allVotes...)
			f.removeFilters()
			f.sleep(settleDuration)
			f.requireVote(voter, true, allVotes...)
		})
	}
}

func TestVoteIsCheckedAfterDiskAccess(t *testing.T) {
	t.Parallel()
	for _, kind := range []voteKind{receiptVote, proofVote, batchReceiptVote, confirmationVote} {
		for _, testCase := range []struct {
			name       string
			interrupt  func(f *guardFixture, voter *member)
			isExpected bool
		}{
			{"no change", func(f *guardFixture, _ *member) { f.sleep(10 * time.Millisecond) }, true},
			{"group changes", func(f *guardFixture, voter *member) { f.announceState(f.nearest[1], identity.StateDeparted, voter) }, kind.name == proofVote.name},
			{"voter leaves the group", func(f *guardFixture, voter *member) {
				f.askToLeave([]*member{voter})
				f.sleep(50 * time.Millisecond)
			}, false},
			{"lease expires", func(f *guardFixture, voter *member) { f.expireLease(voter) }, false},
		} {
			runGuardTest(t, kind.name+", "+testCase.name, guardMemberCount, func(f *guardFixture) {
				voter := f.nearest[0]
				var waitForReply func() transport.Message
				release := f.blockDisk(voter, storeDirectory, func() { waitForReply = f.startRequest(f.getFarthest(), voter, kind.buildRequest(f)) },
					memfs.OperationRead, memfs.OperationSync)
				testCase.interrupt(f, voter)
				release()
				f.requireVoteInReply(waitForReply(), testCase.isExpected, kind)
			})
		}
	}
}

func TestCopyProofReportsAGroupThatChangesDuringTheRead(t *testing.T) {
	t.Parallel()
	for expected, isChanging := range map[wire.Status]bool{wire.StatusOK: false, wire.StatusViewMismatch: true} {
		runGuardTest(t, expected.String(), guardMemberCount, func(f *guardFixture) {
			holder := f.nearest[0]
			request := wire.Encode(wire.MethodProveCopies, &wire.ProveCopies{Keys: []record.Key{f.saved.Key}, Groups: []placement.GroupID{f.computeGroupID()}})
			var waitForReply func() transport.Message
			release := f.blockDisk(holder, storeDirectory, func() { waitForReply = f.startRequest(f.getFarthest(), holder, request) }, memfs.OperationRead)
			if isChanging {
				f.announceState(f.nearest[1], identity.StateDeparted, holder)
			}
			release()
			reply, err := wire.Decode[wire.ProveCopiesReply](waitForReply())
			requireSuccess(err)
			f.require(wire.Status(reply.Statuses[0]) == expected && reply.MayGiveReceipt.Get(0) != isChanging,
				"the status is %v with MayGiveReceipt = %t, expected %v", wire.Status(reply.Statuses[0]), reply.MayGiveReceipt.Get(0), expected)
		})
	}
}

// The lookup starts in a view in which the holder may vote absent, and misses because the holder has pruned the record since.
func TestRecordPrunedDuringLookupIsNotVotedAbsent(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "displaced holder", guardMemberCount, func(f *guardFixture) {
		holder := f.nearest[groupSize-1]
		// A record that the holder keeps prevents the removal of the segment file, whose open descriptor would still return the bytes.
		kept := f.createRecordNear(f.listNearest(record.Key(holder.certificate.Position), f.members)[:groupSize])
		f.callThrough(holder, f.writeRecord, kept)
		f.checkConvergence()
		var waitForReply func() transport.Message
		release := f.blockDisk(holder, storeDirectory, func() { waitForReply = f.startRequest(f.getFarthest(), holder, f.buildRead(f.saved.Key)) }, memfs.OperationRead)
		f.joinAtKey()
		f.sleep(settleDuration)
		f.require(!holder.disk.keys[f.saved.Key], "%v has not pruned the record", holder)
		release()
		f.requireVoteInReply(waitForReply(), false, absentVote)
	})
}

func TestReceiptNeedsMatchingHash(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "other bytes", guardMemberCount, func(f *guardFixture) {
		request := f.buildWrite(record.Record{Key: f.createRecordInGroup().Key, Data: f.saved.Data})
		f.requireVoteInReply(f.callHandler(f.getFarthest(), f.nearest[0], request), false, receiptVote)
		f.requireVote(f.nearest[0], true, receiptVote)
	})
}

func TestForwardedReceiptsNeedValidTags(t *testing.T) {
	t.Parallel()
	for name, isValid := range map[string]bool{"valid": true, "invalid": false} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			entry, tracked := f.getFarthest(), f.createRecordInGroup()
			f.tuning.Replication.WritePath = coordinator.WritePathForward
			f.restartAndSettle(entry)
			f.addFilter(wire.MethodWrite, func(packet *simnet.Packet, _, receiver *member) {
				if receiver != entry {
					return
				}
				if forwarded, err := wire.Decode[wire.ForwardReply](packet.Message); err != nil {
					packet.Message = wire.StatusRefused.NewReply()
				} else if !isValid {
					forwarded.Receipts[0].Tag[0] ^= 1
					packet.Message = wire.Encode(wire.StatusOK, forwarded)
				}
			})
			f.callThrough(entry, f.writeRecord, tracked)
			f.require((tracked.savedAt != 0) == isValid, "savedAt = %v, but isValid = %t", tracked.savedAt, isValid)
		})
	}
}

// readThrough returns the error of a client's read of key through entry.
func (f *guardFixture) readThrough(entry *member, key record.Key) (err error) {
	f.callThrough(entry, func(*member, *trackedRecord) { _, err = entry.run.node.ReadRecord(key, api.AdmitAll) }, nil)
	return err
}

func TestNotFoundNeedsAbsentQuorum(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		voteCount   int
		otherStatus wire.Status
		expected    error
	}{
		{5, wire.StatusNotHeld, api.ErrNotFound},
		{4, wire.StatusNotHeld, api.ErrUnavailable},
		{6, wire.StatusListed, api.ErrUnavailable},
	} {
		runGuardTest(t, fmt.Sprint(testCase.voteCount, " votes"), guardMemberCount, func(f *guardFixture) {
			entry := f.getFarthest()
			f.replaceReplies(wire.MethodRead, entry, testCase.otherStatus.NewReply(), f.nearest[groupSize-testCase.voteCount:]...)
			// The other replies arrive first, because a read need not wait for them once it has a quorum.
			f.addFilter(wire.MethodRead, func(packet *simnet.Packet, _, _ *member) {
				if packet.Request != nil && wire.Status(packet.Message.Kind) == wire.StatusAbsent {
					packet.Delay += 20 * time.Millisecond
				}
			})
			err := f.readThrough(entry, f.createRecordInGroup().Key)
			f.require(errors.Is(err, testCase.expected), "read returned %v, expected %v", err, testCase.expected)
		})
	}
}

func TestReadVerifiesHash(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "other bytes", guardMemberCount, func(f *guardFixture) {
		entry := f.getFarthest()
		f.replaceReplies(wire.MethodRead, entry, transport.Message{Kind: uint8(wire.StatusOK), Body: f.createRecordInGroup().Data})
		err := f.readThrough(entry, f.saved.Key)
		f.require(errors.Is(err, api.ErrUnavailable), "read returned %v, expected %v", err, api.ErrUnavailable)
		f.removeFilters()
		err = f.readThrough(entry, f.saved.Key)
		f.require(err == nil, "read of unaltered replies returned %v", err)
	})
}
