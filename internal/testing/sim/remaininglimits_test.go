package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// forgeReceipt verifies a receipt that signers and notary have signed for a record that nobody has stored.
func (f *guardFixture) forgeReceipt(signers []*member, notary *member) error {
	const signedAt, groupSigners = 1, 1<<writeQuorum - 1
	authority := f.authority.Public()
	document, item := &receipt.Document{Version: receipt.FormatVersion, Network: authority}, receipt.Record{Key: record.ComputeKey([]byte("data")), Size: 4}
	var keys []identity.PublicKey
	for _, signer := range signers {
		signature := signer.key.Sign(receipt.BuildMessage(authority, item.Key, item.Size, signedAt))
		item.Signatures = append(item.Signatures, receipt.Signature{Signer: signer.certificate.Position, SignedAt: signedAt, Signature: signature})
		document.Certificates, keys = append(document.Certificates, signer.certificate), append(keys, signer.key.Public())
	}
	signature := notary.key.Sign(receipt.NewClaim(&item, keys).BuildMessage(authority, signedAt, groupSigners))
	item.Countersignatures = []receipt.Countersignature{{Notary: notary.key.Public(), SignedAt: signedAt, GroupSigners: groupSigners, Signature: signature}}
	document.Records = []receipt.Record{item}
	_, err := receipt.VerifyFile(f.networkFile, func(yield func(*receipt.Document, error) bool) { yield(document, nil) })
	return err
}

func TestKnownBugDepartedNotaryForgesAReceipt(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "K116", guardMemberCount+1, func(f *guardFixture) error {
		notary, signers := f.members[0], f.members[3:3+writeQuorum]
		leavers := append([]*member{notary}, signers...)
		f.askToLeave(leavers)
		for _, leaver := range leavers {
			f.requireDeparture(leaver, 5*time.Minute, true)
		}
		err := f.forgeReceipt(signers, signers[0])
		f.require(errors.Is(err, receipt.ErrNotNotarized), "the receipt without a notary's key gave %v, expected %v", err, receipt.ErrNotNotarized)
		if f.forgeReceipt(signers, notary) == nil {
			return fmt.Errorf("%v have left, and their receipt for an unwritten record verifies", leavers)
		}
		return nil
	})
}

// The requests wait for a read permit, and expire meanwhile.
func TestKnownBugExpiredRequestIsReadFromDisk(t *testing.T) {
	t.Parallel()
	const permitCount, backgroundReadCount, requestTimeout = 16, 4, time.Second
	runKnownBug(t, "K136", groupSize, func(f *guardFixture) error {
		sender, slow := f.members[0], f.members[1]
		request := wire.Encode(wire.MethodDigestParts, &wire.DigestParts{Key: f.saved.Key, Size: guardRecordSize, PartSize: guardRecordSize})
		countReads := func(expiringCount int) (readCount int) {
			blockedUntil := f.scheduler.Now() + diskhealth.ReadQueueTimeout/2
			slow.disk.trigger = func(operation memfs.Operation, name string) {
				if operation == memfs.OperationRead && strings.HasPrefix(name, "store/") {
					readCount++
					f.sleep(max(blockedUntil-f.scheduler.Now(), 0))
				}
			}
			for range permitCount {
				f.startRequest(sender, slow, request)
			}
			f.sleep(time.Millisecond)
			results := sched.NewQueue[error](f.operator)
			for range expiringCount {
				sender.run.transport.Call(slow.getPeer(), transport.ClassControl, request, requestTimeout, func(_ transport.Message, err error) { results.Push(err) })
			}
			for range expiringCount {
				err, _ := results.Pop(sched.Forever)
				f.require(errors.Is(err, transport.ErrTimeout) && f.scheduler.Now() < blockedUntil, "a request returned %v, expected a timeout behind the blocked reads", err)
			}
			f.sleep(diskhealth.ReadQueueTimeout)
			return readCount
		}
		const maxReadCount = permitCount + backgroundReadCount
		readCount := countReads(0)
		f.require(readCount >= permitCount && readCount <= maxReadCount, "%d requests caused %d reads, expected at most %d", permitCount, readCount, maxReadCount)
		if readCount = countReads(permitCount); readCount > maxReadCount {
			return fmt.Errorf("%d current and %d expired requests caused %d reads", permitCount, permitCount, readCount)
		}
		return nil
	})
}

// describeFalseAlarm returns an error if unwritten is unavailable because of a possible-loss alarm, which the revocation of lost must end.
func (f *guardFixture) describeFalseAlarm(entry *member, unwritten record.Key, lost *member) error {
	f.sleep(2 * f.networkFile.DepartureTimeout())
	err := f.readThrough(entry, unwritten)
	if errors.Is(err, api.ErrNotFound) && !f.hasLossAlarm() {
		return nil
	}
	f.expectLossAlarm("before the revocation", time.Second, true)
	f.revokeMembers([]*member{lost})
	f.sleep(f.networkFile.DepartureTimeout())
	f.requireRead("after the revocation", entry, unwritten, api.ErrNotFound)
	return fmt.Errorf("the loss of %v was repaired, but has raised an alarm, and the read of an unwritten key returned: %w", lost, err)
}

// This is TestEmptiedMemberNamesNoDistantFounder with a backup in place of the empty disk.
func TestKnownBugEarlyBackupNamesADistantFounder(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "K138", 8, func(f *guardFixture) error {
		f.impair(f.members...)
		unwritten := record.Key{denseKeyPrefix}
		founder := f.listNearest(unwritten, f.members)[1]
		restored := f.joinAtOffsets(0, 1, defaultCapacityBytes)[0]
		f.sleep(f.networkFile.DepartureTimeout())
		backup := restored.disk.fs.CloneDurable()
		f.joinAtOffsets(1, 35, defaultCapacityBytes)
		f.stopNode(founder, false)
		f.waitForEvictions(restored, []*member{founder})
		f.sleep(4 * f.networkFile.DepartureTimeout())
		group := f.listNearest(unwritten, f.selectMembers((*member).isServing))[:groupSize]
		f.require(slices.Contains(group, restored), "%v is not in the group %v", restored, group)
		f.restoreSnapshot(restored, backup)
		f.restartAndSettle(group...)
		return f.describeFalseAlarm(group[groupSize-1], unwritten, founder)
	})
}

// This is TestRestoredReturnerRevivesNoOldLoss with a raise of the incarnation in place of the return.
func TestKnownBugBackupBeforeARaiseRevivesAnOldLoss(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "K139", guardMemberCount, func(f *guardFixture) error {
		f.impair(f.members...)
		restored, lost, unwritten := f.nearest[0], f.nearest[1], f.saved.Key
		unwritten[len(unwritten)-1]++
		f.sleep(f.networkFile.DepartureTimeout())
		backup, incarnation := restored.disk.fs.CloneDurable(), restored.getIncarnation()
		f.callHandler(f.nearest[2], restored, wire.Encode(wire.MethodEvict, &wire.Evict{Position: restored.certificate.Position, Incarnation: incarnation}))
		f.checkConvergence()
		f.require(restored.getIncarnation() == incarnation+1, "%v has incarnation %d, expected %d", restored, restored.getIncarnation(), incarnation+1)
		f.stopNode(lost, false)
		f.waitForEvictions(f.getFarthest(), []*member{lost})
		f.sleep(4 * f.networkFile.DepartureTimeout())
		f.restoreSnapshot(restored, backup)
		f.restartAndSettle(slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return m == lost })...)
		return f.describeFalseAlarm(f.getFarthest(), unwritten, lost)
	})
}
