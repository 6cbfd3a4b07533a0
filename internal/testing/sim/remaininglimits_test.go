package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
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
func TestEarlyBackupRevivesNoDistantFounder(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 8, func(f *guardFixture) {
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
		err := f.describeFalseAlarm(group[groupSize-1], unwritten, founder)
		f.require(err == nil, "%v", err)
	})
}

// This is TestRestoredReturnerRevivesNoOldLoss with a raise of the incarnation in place of the return.
func TestBackupBeforeARaiseRevivesNoOldLoss(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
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
		err := f.describeFalseAlarm(f.getFarthest(), unwritten, lost)
		f.require(err == nil, "%v", err)
	})
}
