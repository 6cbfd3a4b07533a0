package sim

import (
	"errors"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// unlinkFilesIf durably removes the files of m in directory that shouldUnlink accepts.
func (f *guardFixture) unlinkFilesIf(m *member, directory string, shouldUnlink func(name string) bool) {
	f.destroyData(m, func() {
		for _, name := range listFiles(m.disk.fs, directory) {
			if shouldUnlink(name) {
				requireSuccess(errors.Join(m.disk.fs.Remove(name), m.disk.fs.SyncDirectory(directory)))
			}
		}
	})
}

func (f *guardFixture) requireAlarm(m *member, text string, isExpected bool) {
	alarms := m.run.node.GetStatus().Alarms
	f.require(strings.Contains(strings.Join(alarms, "\n"), text) == isExpected, "%v has alarms %q, expected one with %q: %t", m, alarms, text, isExpected)
}

func TestVoteNeedsWorkingDevice(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]voteKind{"proof": proofVote, "duplicate receipt": duplicateReceiptVote, "confirmation": confirmationVote, "attestation": attestationVote} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			voter := f.nearest[0]
			f.requireVote(voter, true, kind)
			voter.disk.isFailing = func(operation memfs.Operation) bool { return operation == memfs.OperationSync }
			f.requireVote(voter, false, kind)
			f.requireAlarm(voter, "the disk has failed", true)
		})
	}
}

func TestVoteNeedsStoreAtItsPath(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]voteKind{
		"proof": proofVote, "receipt": receiptVote, "duplicate receipt": duplicateReceiptVote, "absent": absentVote,
		"receipt in a batch": batchReceiptVote, "confirmation": confirmationVote,
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			voter := f.nearest[0]
			f.requireVote(voter, true, kind)
			f.unlinkFilesIf(voter, storeDirectory, func(string) bool { return true })
			f.requireVote(voter, false, kind)
			f.requireAlarm(voter, "a restart would not find", true)
		})
	}
}

func TestDeletionNeedsPruneLogAtItsPath(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "unlinked", guardMemberCount, func(f *guardFixture) {
		pruner := f.displaceHolder()
		f.require(len(listFiles(pruner.disk.fs, prunelog.Directory)) == 1, "%v has not prepared its log", pruner)
		release := f.blockDisk(pruner, prunelog.Directory, f.removeFilters, memfs.OperationSync)
		f.unlinkFilesIf(pruner, prunelog.Directory, func(string) bool { return true })
		release()
		f.requireDeletion(pruner, false)
		f.requireAlarm(pruner, prunelog.Directory, true)
	})
}

func TestLostSegmentsDoNotHideStoppedHolders(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "5 holders lose a segment", 2*guardMemberCount, func(f *guardFixture) {
		damaged, stopped := f.getGroup()[:writeQuorum], f.getGroup()[writeQuorum:]
		f.restartAndSettle(damaged...) // The next record goes to a second segment.
		var keptNames []string
		for _, m := range damaged {
			keptNames = append(keptNames, listFiles(m.disk.fs, storeDirectory)...)
		}
		tracked := f.createRecordInGroup()
		f.callThrough(f.getFarthest(), f.writeRecord, tracked)
		f.sleep(time.Minute)
		for _, m := range f.getGroup() {
			f.stopNode(m, false)
		}
		for _, m := range damaged {
			f.unlinkFilesIf(m, storeDirectory, func(name string) bool { return path.Ext(name) != "" && !slices.Contains(keptNames, name) })
		}
		f.restartAfter(0, damaged...)
		f.readRepeatedly([]*trackedRecord{tracked}, 30*time.Second, 500*time.Millisecond)
		f.requireAlarm(damaged[0], "the store has lost records", true)
		f.restartAfter(0, stopped...)
		f.checkConvergence()
		f.requireAlarm(damaged[0], "the store has lost records", false)
	})
}

// corruptCopy restarts m with other bytes under the key of item, behind a valid checksum.
func (f *guardFixture) corruptCopy(m *member, item record.Record) {
	f.stopNode(m, false)
	f.destroyData(m, func() {
		account, err := quota.Open(m.disk.fs, m.capacityBytes)
		requireSuccess(err)
		opened, err := store.Open(f.operator, m.disk.fs, account, store.Options{})
		requireSuccess(err)
		requireSuccess(errors.Join(opened.Put(quota.PriorityClient, []record.Record{{Key: item.Key, Data: make([]byte, len(item.Data))}}), opened.Close()))
	})
	f.startNode(m)
}

func TestInvalidProofFindsCopyWithWrongHash(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "pruner", guardMemberCount, func(f *guardFixture) {
		pruner := f.displaceHolder()
		f.corruptCopy(pruner, f.saved.Record)
		f.removeFilters()
		f.dropAllRequests(wire.MethodRead)
		f.sleep(settleDuration) // The scrub starts later.
		count := pruner.run.node.GetStatus().DamagedCount
		f.require(count == 1, "DamagedCount = %d on %v, expected 1", count, pruner)
		f.removeFilters()
		f.checkConvergence()
		f.requireDeletion(pruner, true)
	})
	runGuardTest(t, "prover", guardMemberCount, func(f *guardFixture) {
		pruner := f.displaceHolder()
		var followUp *simnet.Packet
		f.removeFilters()
		f.addFilter(wire.MethodChallenge, func(packet *simnet.Packet, _, _ *member) {
			if packet.Request != nil {
				packet.Message = wire.JoinReplies(wire.Encode(wire.StatusOK, &wire.ChallengeReply{Held: proof.NewBitmap(1)}))
			} else if challenges := listChallenges(packet.Message); len(challenges) == 1 && challenges[0].VerifyHashes {
				followUp = packet
			}
		})
		f.require(f.waitUntil(settleDuration, time.Millisecond, func() bool { return followUp != nil }), "%v did not report the invalid proofs", pruner)
		f.stopNode(pruner, false)
		prover := f.membersByKey[followUp.To]
		f.corruptCopy(prover, f.saved.Record)
		f.sleep(settleDuration)
		reply := decodeReply[wire.ChallengeReply](f, wire.SplitReplies(f.callHandler(pruner, prover, followUp.Message), 1)[0])
		count := prover.run.node.GetStatus().DamagedCount
		f.require(!reply.Held.Get(0) && count == 1, "Held = %v and DamagedCount = %d on %v, expected no key and 1", reply.Held, count, prover)
	})
}
