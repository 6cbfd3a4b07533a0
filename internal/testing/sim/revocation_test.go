package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// revokeThrough gives entry the plain revocations of members.
func (s *simulation) revokeThrough(entry *member, members []*member) {
	s.revokeWithKind(entry, members, identity.RevocationPlain)
}

func (s *simulation) revokeWithKind(entry *member, members []*member, kind identity.RevocationKind) {
	s.logEvent("revoke %v through %v with kind %d", members, entry, kind)
	var revocations []identity.Member
	for _, m := range members {
		revocations = append(revocations, identity.NewRevocation(s.authority, m.certificate, kind))
	}
	s.callThrough(entry, func(entry *member, _ *trackedRecord) {
		if err := entry.run.node.ApplyRevocations(revocations); err != nil {
			s.fail(checkScript, "%v refused valid revocations: %v", entry, err)
		}
	}, nil)
}

// hasHandedOver reports whether m knows of its revocation and has no alarm that asks to keep it running.
func (m *member) hasHandedOver() bool {
	status := m.run.node.GetStatus()
	return status.State == identity.StateRevoked && !strings.Contains(strings.Join(status.Alarms, ""), "handing its records over")
}

// destroyAfterHandOver destroys each of revoked as soon as its status allows that.
func (s *simulation) destroyAfterHandOver(revoked []*member) {
	isRunning := func(m *member) bool { return !m.isRetired }
	if !s.waitUntil(6*s.networkFile.DepartureTimeout(), 100*time.Millisecond, func() bool {
		for _, m := range revoked {
			if m.isServing() && m.hasHandedOver() {
				s.wipeDisk(m)
				m.isRetired = true
			}
		}
		return !slices.ContainsFunc(revoked, isRunning)
	}) {
		s.fail(checkScript, "not all of %v have handed their records over", revoked)
	}
}

// revocationPlan cuts off the first sideCount of founderCount members, and revokes revokedCount of those through the others.
type revocationPlan struct {
	founderCount, sideCount, revokedCount int
	// newcomerCount members join the other side after the revocation.
	newcomerCount int
	// shouldRestart restarts the other side after the revocation, and the revoked members just after the heal.
	shouldRestart bool
	// isRevokedAtOnce revokes before any lease has lapsed.
	isRevokedAtOnce bool
}

func (s *simulation) revokeDuringPartition(plan revocationPlan) {
	s.startNetworkAt(placement.SpreadPositions(plan.founderCount), time.Minute)
	s.runQuietRound(8)
	s.startRound()
	s.impair(s.members...)
	side, others, timeout := slices.Clone(s.members[:plan.sideCount]), slices.Clone(s.members[plan.sideCount:]), s.networkFile.DepartureTimeout()
	var sideIndexes []int
	for _, m := range side {
		sideIndexes = append(sideIndexes, m.index)
	}
	s.random.Shuffle(len(side), func(a, b int) { side[a], side[b] = side[b], side[a] })
	revoked := side[:plan.revokedCount]
	s.sleep(2 * s.networkFile.LeaseDuration())
	s.separateMembers(sideIndexes)
	if !plan.isRevokedAtOnce {
		s.sleep(s.drawDuration(2 * timeout))
	}
	s.revokeThrough(drawOne(s, others...), revoked)
	for range plan.newcomerCount {
		s.startNode(s.impair(s.admitMember(s.drawBytes()))[0])
	}
	if s.sleep(timeout); plan.shouldRestart {
		s.restartMembers(others)
	}
	s.sleep(3 * timeout)
	for _, m := range side[plan.revokedCount:] {
		if known := (&guardFixture{simulation: s}).getKnownState(others[0], m); m.isVoting() && known != identity.StateActive {
			s.fail(checkScript, "%v votes, although it is %s on the other side", m, known)
		}
	}
	// With more revocations, each side can have a quorum of a group without a member of the other's.
	shouldReadAcross, savedCount := plan.revokedCount <= maxDownCount, 0
	for _, entries := range [][2]*member{{drawOne(s, side...), drawOne(s, others...)}, {drawOne(s, others...), drawOne(s, side...)}} {
		for range 2 {
			tracked := s.createRecordWith(s.members[:writeQuorum])
			if s.callThrough(entries[0], s.writeRecord, tracked); shouldReadAcross {
				s.callThrough(entries[1], s.readRecord, tracked)
			}
			if tracked.savedAt != 0 && slices.Contains(side, entries[0]) {
				savedCount++
			}
		}
	}
	if plan.sideCount == writeQuorum && plan.founderCount <= 12 && savedCount == 0 {
		s.fail(checkScript, "the side with the revoked members has saved no record")
	}
	if s.round.filters = nil; plan.shouldRestart {
		s.sleep(s.drawDuration(time.Second))
		s.restartMembers(revoked)
	}
	s.destroyAfterHandOver(revoked)
	s.checkConvergence()
	s.runQuietRound(1)
}

// createRecordWith returns a new record whose close group among the founders contains members.
func (s *simulation) createRecordWith(members []*member) *trackedRecord {
	for data := make([]byte, 100); ; {
		s.operator.FillRandom(data)
		item := record.New(data)
		group := s.listNearest(item.Key, s.members[:len(s.networkFile.Founders)])[:groupSize]
		if !slices.ContainsFunc(members, func(m *member) bool { return !slices.Contains(group, m) }) {
			return s.trackRecord(item)
		}
	}
}

func TestRevocationDuringPartitionEvictsNoLeaseHolder(t *testing.T) {
	t.Parallel()
	runPlan(t, "one revocation", 1, (*simulation).revokeDuringPartition, revocationPlan{founderCount: 12, sideCount: 5, revokedCount: 1})
	runPlan(t, "restart", 1, (*simulation).revokeDuringPartition, revocationPlan{founderCount: 12, sideCount: 5, revokedCount: 2, shouldRestart: true})
	runPlan(t, "newcomers", 1, (*simulation).revokeDuringPartition, revocationPlan{founderCount: 12, sideCount: 5, revokedCount: 2, newcomerCount: 3})
	runPlan(t, "confirmed newcomers", 1, (*simulation).revokeDuringPartition, revocationPlan{founderCount: 14, sideCount: 6, revokedCount: 2, newcomerCount: 3})
}

func TestRevokedSideHandsItsRecordsOver(t *testing.T) {
	t.Parallel()
	runPlan(t, "no restart", 1, (*simulation).revokeDuringPartition, revocationPlan{founderCount: 12, sideCount: 5, revokedCount: 5})
	runPlan(t, "restart", 1, (*simulation).revokeDuringPartition, revocationPlan{founderCount: 12, sideCount: 5, revokedCount: 5, shouldRestart: true})
	runPlan(t, "revoked majority that evicts", 1, (*simulation).revokeDuringPartition, revocationPlan{founderCount: 28, sideCount: 21, revokedCount: 21, isRevokedAtOnce: true})
}

func TestRandomRevocationsDuringPartitions(t *testing.T) {
	t.Parallel()
	for offset := range uint64(6) {
		runPlan(t, "script", 1+offset<<20, func(s *simulation, _ struct{}) {
			plan := revocationPlan{founderCount: 12 + s.random.IntN(12), newcomerCount: drawOne(s, 0, 0, 2, 6), shouldRestart: s.drawChance(0.3)}
			plan.sideCount = writeQuorum + s.random.IntN(plan.founderCount-groupSize-writeQuorum+1)
			plan.revokedCount = drawOne(s, 1, 2, plan.sideCount, 1+s.random.IntN(plan.sideCount))
			plan.isRevokedAtOnce = s.drawChance(0.3)
			s.logEvent("plan %+v", plan)
			s.revokeDuringPartition(plan)
		}, struct{}{})
	}
}

func TestRevokedKeyStoresOnlyItsAllowance(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		receiver, revoked := f.nearest[0], f.getFarthest()
		f.stopNode(revoked, false)
		f.revokeThrough(receiver, []*member{revoked})
		for _, request := range []transport.Message{
			wire.Encode(wire.MethodRead, &wire.Read{Key: f.saved.Key}), wire.Encode(wire.MethodEvict, &wire.Evict{}), wire.Encode(wire.MethodWrite, &wire.Write{}),
		} {
			status := wire.Status(f.callHandler(revoked, receiver, request).Kind)
			f.require(status == wire.StatusUnknownPeer, "method %d has status %q, expected a refusal of the sender", request.Kind, status)
		}
		missing := decodeReply[proof.Bitmap](f, f.callHandler(revoked, receiver, wire.Encode(wire.MethodOfferRecords, &wire.KeyList{f.saved.Key})))
		f.require(missing.Count() == 0, "%v asks for a record that it has", receiver)
		const recordSize = record.MaxSize / 4
		storedCount, status := 0, wire.StatusOK
		for status != wire.StatusRefused && storedCount <= 4 {
			data := make([]byte, recordSize)
			f.operator.FillRandom(data[:record.KeySize])
			f.trackRecord(record.New(data))
			if status = wire.Status(f.callHandler(revoked, receiver, transport.Message{Kind: uint8(wire.MethodHandOverRecord), Body: data}).Kind); status == wire.StatusOK {
				storedCount++
			}
		}
		f.require(storedCount == 4, "%v has stored %d records of %d bytes, expected 4", receiver, storedCount, recordSize)
	})
}
