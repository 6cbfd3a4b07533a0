package sim

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// The quorums of the promises. They repeat the product's constants, so that a change of those fails the checks.
const (
	groupSize   = 7
	writeQuorum = 5
	proofQuorum = 6
)

// loggedIntent is a synced log entry that allows one deletion of one key.
type loggedIntent struct {
	nonce   proof.Nonce
	group   placement.Group
	provers []placement.Position
	// groupAtDecision equals group, the challenged one, unless the outcome states another.
	groupAtDecision placement.Group
	// syncedAt is when the entry became durable, so it precedes the decision to delete.
	syncedAt time.Duration
	// isCurrent is false once an outcome has left the key out.
	isCurrent, isConfirmed, isUsed bool
}

// inspectSyncedDisks checks every record that has disappeared from a disk since the last call.
func (s *simulation) inspectSyncedDisks() {
	for len(s.syncedMembers) > 0 {
		m := s.syncedMembers[0]
		s.syncedMembers = s.syncedMembers[1:]
		durable := m.disk.fs.CloneDurable()
		if m.disk.isLogSynced {
			s.inspectLog(m, durable)
		}
		if m.disk.isStoreSynced {
			for _, key := range s.inspectStore(m, durable) {
				if !s.tryAttributeToFault(m, key) {
					s.checkDeletion(m, key)
				}
			}
		}
		m.disk.isStoreSynced, m.disk.isLogSynced = false, false
	}
}

// listIntactKeys reads and hashes every record in durable, unless it has the same store files as at the last call for m's disk.
func (s *simulation) listIntactKeys(m *member, durable *memfs.FS) []record.Key {
	d := m.disk
	if d.listedFS != nil && durable.HasSameFiles(d.listedFS, func(name string) bool { return strings.HasPrefix(name, storeDirectory) && name != endsFileName }) {
		return d.listedKeys
	}
	d.listedFS, d.listedKeys = durable, nil
	err := store.ListIntactKeys(durable, func(key record.Key) error {
		d.listedKeys = append(d.listedKeys, key)
		return nil
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.fail(CheckStart, "list the records of %v: %v", m, err)
	}
	return d.listedKeys
}

// inspectStore updates m.disk.keys and returns the keys that have disappeared, in ascending order.
func (s *simulation) inspectStore(m *member, durable *memfs.FS) (missing []record.Key) {
	if m.disk.fs.IsDeviceFailed() {
		durable = memfs.New(0) // A restart would find nothing, whatever the page cache still returns.
	}
	keys := make(map[record.Key]bool, len(m.disk.keys)+1)
	for _, key := range s.listIntactKeys(m, durable) {
		keys[key] = true
	}
	for key := range m.disk.keys {
		if !keys[key] {
			missing, m.missingSince[key] = append(missing, key), s.scheduler.Now()
		}
	}
	m.disk.keys = keys
	slices.SortFunc(missing, record.Key.Compare)
	return missing
}

func (s *simulation) inspectLog(m *member, durable vfs.FS) {
	for _, intents := range m.disk.intents {
		for _, intent := range intents {
			intent.isCurrent = intent.isCurrent && m.disk.hasDamagedLog
		}
	}
	err := prunelog.ReadDeletionsFS(durable, func(deletion prunelog.Deletion) error {
		intents := m.disk.intents[deletion.Key]
		index := slices.IndexFunc(intents, func(intent *loggedIntent) bool { return intent.nonce == deletion.Nonce })
		if index < 0 {
			index = len(intents)
			intents = append(intents, &loggedIntent{nonce: deletion.Nonce, group: deletion.Group, provers: deletion.Provers, syncedAt: s.scheduler.Now()})
			m.disk.intents[deletion.Key] = intents
		}
		if deletion.Confirmed && !slices.Contains(m.confirmedNonces, deletion.Nonce) {
			m.confirmedNonces = append(m.confirmedNonces, deletion.Nonce)
		}
		intents[index].groupAtDecision = deletion.Group
		if deletion.GroupAtDecision != nil {
			intents[index].groupAtDecision = deletion.GroupAtDecision
		}
		intents[index].isCurrent, intents[index].isConfirmed = true, deletion.Confirmed
		return nil
	})
	if problem := (prunelog.Problem{}); errors.As(err, &problem) && !m.disk.hasDamagedLog {
		s.fail(CheckLogValid, "%v: %v", m, err)
	}
}

// destroyData runs a fault that changes m's files, and records which copies it destroyed.
func (s *simulation) destroyData(m *member, change func()) {
	s.inspectSyncedDisks()
	duplicateCounts := s.countDuplicates(m)
	m.disk.fs.SetInterceptor(nil)
	change()
	s.attachDisk(m)
	for _, key := range s.inspectStore(m, m.disk.fs.CloneDurable()) {
		m.destroyedAt[key] = s.scheduler.Now()
	}
	s.noteLostDuplicates(m, duplicateCounts)
	// A record whose tombstone was destroyed is back on the disk, and may disappear again under its old log entry.
	for _, intents := range m.disk.intents {
		for _, intent := range intents {
			intent.isUsed = false
		}
	}
}

// findIntent returns the latest unused log entry for key, preferring one with an outcome.
func (d *disk) findIntent(key record.Key) (found *loggedIntent) {
	for _, intent := range d.intents[key] {
		if intent.isCurrent && !intent.isUsed && (found == nil || intent.isConfirmed || !found.isConfirmed) {
			found = intent
		}
	}
	return found
}

// checkDeletion checks P4 and P5 for a key that has just disappeared from pruner's disk.
func (s *simulation) checkDeletion(pruner *member, key record.Key) {
	s.counts["deletions"]++
	s.logEvent("%v deleted %.8s, holders %v", pruner, key, s.listHolders(key))
	intent := pruner.disk.findIntent(key)
	if intent == nil {
		s.fail(CheckLoggedFirst, "%v deleted %.8s without a synced log entry", pruner, key)
		return
	}
	intent.isUsed = true
	challenge := s.challenges[intent.nonce]
	if challenge == nil || challenge.pruner != pruner {
		s.fail(CheckProofQuorum, "%v deleted %.8s, but never sent a challenge with nonce %.8s", pruner, key, intent.nonce)
		return
	}
	for _, group := range []placement.Group{intent.group, intent.groupAtDecision} {
		provers := slices.DeleteFunc(slices.Clone(challenge.provers[key]), func(prover *member) bool {
			position := prover.certificate.Position
			return !group.Contains(position) || !slices.Contains(intent.provers, position)
		})
		if len(provers) < proofQuorum || len(group) != groupSize || group.Contains(pruner.certificate.Position) {
			s.fail(CheckProofQuorum, "%v deleted %.8s on genuine proofs from %v, in group %.4s", pruner, key, provers, group)
		}
	}
	if age := intent.syncedAt - challenge.sentAt; age > s.networkFile.ProofLifetime() {
		s.fail(CheckProofAge, "%v deleted %.8s at least %v after its challenge, limit %v", pruner, key, age, s.networkFile.ProofLifetime())
	}
	for _, vote := range pruner.votes[key] {
		if vote.start > challenge.sentAt && vote.end < intent.syncedAt {
			s.fail(CheckExclusion, "%v deleted %.8s under an audit from %v, although it gave a receipt or proof at %v", pruner, key, challenge.sentAt, vote.end)
		}
	}
	copies := s.selectMembers(func(m *member) bool { return m.disk.keys[key] || m.destroyedAt[key] >= challenge.sentAt })
	if len(copies) < proofQuorum {
		s.fail(CheckCopyCount, "%v deleted %.8s, which leaves copies on %v", pruner, key, copies)
	}
}

func (s *simulation) listHolders(key record.Key) []*member {
	return s.selectMembers(func(m *member) bool { return m.disk.keys[key] })
}

// checkLog runs the offline verifier on m's log.
func (s *simulation) checkLog(m *member) {
	if len(m.disk.intents) == 0 || m.disk.hasDamagedLog {
		return
	}
	s.counts["verified logs"]++
	if _, err := prunelog.VerifyFS(context.Background(), m.disk.fs.CloneDurable(), prunelog.VerifyOptions{Network: s.networkFile}); err != nil {
		s.fail(CheckLogValid, "%v: %v", m, err)
	}
}
