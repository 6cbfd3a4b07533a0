package sim

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// minConvergenceTimeout applies to an hour below 4 minutes. Request timeouts of up to 30 s do not scale,
// so one lost request could otherwise use up the 30 scaled minutes.
const minConvergenceTimeout = 2 * time.Minute

// maxRepairDelay is the longest that a node may defer the seventh copy, before scaling.
const maxRepairDelay = 4 * time.Hour

// checkConvergence checks P6 once faults have stopped: within 30 scaled minutes every leave has finished,
// every other member votes, and each record is on exactly its 7 nearest members. A member that still misbehaves is exempt.
func (s *simulation) checkConvergence() {
	startedAt, timeout := s.scheduler.Now(), max(s.networkFile.Scale(30*time.Minute), minConvergenceTimeout)
	defer s.scheduler.After(timeout/3, s.restartOrphans).Stop()
	defer s.scheduler.After(timeout*2/3, func() { s.revokeOnAlarm(); s.revokeMembersWithoutGrantors() }).Stop()
	// Only the seventh copy may wait for a repair delay.
	var repairDelay time.Duration
	if s.networkFile.RepairDelayBytes > 0 {
		repairDelay = s.networkFile.Scale(maxRepairDelay)
		defer s.scheduler.After(timeout, s.checkSurplusIsGone).Stop()
	}
	if s.waitUntil(timeout+repairDelay, 300*time.Millisecond, func() bool { return s.describeDivergence() == "" }) {
		hasDouble := slices.ContainsFunc(s.members, func(m *member) bool { return m.double != nil })
		for _, m := range s.members {
			m.converged = convergedState{time: s.scheduler.Now(), run: m.run, incarnation: m.getIncarnation(), isRetired: m.isRetired}
			if clear(m.disk.lostDuplicates); !hasDouble {
				m.forgedKeys = nil
			}
			if m.isStaying() && m.double == nil && m.run.node.GetStatus().DamagedCount > 0 {
				s.useExemption(exemptIrreparableCopy)
			}
		}
		s.logEvent("converged after %v", s.scheduler.Now()-startedAt)
		if s.scheduler.Now()-max(startedAt, s.alarmRevokedAt) > s.networkFile.Scale(30*time.Minute)+repairDelay {
			s.useExemption(exemptUnscaledDelay)
		}
		return
	}
	for _, m := range s.selectMembers((*member).isServing) {
		s.logEvent("status of %v: %+v", m, m.run.node.GetStatus())
	}
	s.fail(CheckConvergence, "%v after the last fault, %s%s", timeout, s.describeDivergence(), s.describeUnexcusedAlarm())
}

func (s *simulation) checkSurplusIsGone() {
	for _, m := range s.selectMembers(func(m *member) bool { return m.isServing() && m.double == nil }) {
		if status := m.run.node.GetStatus(); m.isLeaving || status.SurplusCount > 0 {
			s.fail(CheckConvergence, "%v has not pruned its surplus, and has status %+v", m, status)
		}
	}
}

// restartOrphans gives a working bootstrap peer to each orphan. Only its operator can do that.
func (s *simulation) restartOrphans() {
	for _, m := range s.listOrphans() {
		m.extraBootstrap = []transport.Peer{s.selectMembers((*member).isVoting)[0].getPeer()}
		s.useExemption(exemptOrphanRestart)
		s.stopNode(m, false)
		s.startNode(m)
	}
}

// listOrphans returns the newcomers from which no chain of contacts leads to a voting member, provided that one exists.
// A member has contact with one whose record or address it has, or that has its record.
func (s *simulation) listOrphans() []*member {
	connected := s.selectMembers((*member).isVoting)
	if len(connected) == 0 {
		return nil
	}
	orphans := s.selectMembers(func(m *member) bool { return m.isServing() && !m.isVoting() })
	for index := 0; index < len(connected); index++ {
		orphans = slices.DeleteFunc(orphans, func(m *member) bool {
			other := connected[index]
			hasContact := m.knows(other) || other.knows(m) || m.hasBootstrapPeer(other)
			if hasContact {
				connected = append(connected, m)
			}
			return hasContact
		})
	}
	return orphans
}

// hasBootstrapPeer reports whether the process of m was configured with the current address of other.
func (m *member) hasBootstrapPeer(other *member) bool {
	return slices.ContainsFunc(m.run.bootstrap, func(peer transport.Peer) bool { return slices.Contains(peer.Addresses, other.address) })
}

func (s *simulation) hasLossAlarm() bool {
	return slices.ContainsFunc(s.selectMembers((*member).isServing), func(m *member) bool {
		return strings.Contains(strings.Join(m.run.node.GetStatus().Alarms, ""), "possible data loss")
	})
}

// describeDivergence returns the first difference from the final state, or "".
func (s *simulation) describeDivergence() string {
	s.inspectSyncedDisks()
	staying := s.selectMembers((*member).isStaying)
	for _, m := range s.members {
		if m.isLeaving && !m.isRetired {
			return fmt.Sprintf("%v has not finished leaving", m)
		}
	}
	for _, tracked := range s.records {
		holders := s.listHolders(tracked.Key)
		if index := slices.IndexFunc(holders, func(m *member) bool { return m.isRetired }); index >= 0 {
			return fmt.Sprintf("%v has left with a copy of %.8s", holders[index], tracked.Key)
		}
		if len(holders) == 0 && tracked.savedAt == 0 {
			continue
		}
		nearest := s.listNearest(tracked.Key, staying)[:groupSize]
		if slices.ContainsFunc(staying, func(m *member) bool {
			return m.double == nil && slices.Contains(holders, m) != slices.Contains(nearest, m)
		}) {
			return fmt.Sprintf("record %.8s (saved at %v) is on %v, expected %v", tracked.Key, tracked.savedAt, holders, nearest)
		}
	}
	for _, m := range staying {
		if m.double != nil {
			continue
		}
		if !m.isServing() {
			return fmt.Sprintf("%v has not started", m)
		}
		if status := m.run.node.GetStatus(); !status.Voting || !status.Synchronized || status.ActiveMemberCount != len(staying) || status.UnreclaimedBytes != 0 || status.DamagedCount != s.countIrreparableCopies(m) {
			return fmt.Sprintf("%v has status %+v, expected it to vote, synchronized, among %d members, with all space reclaimed and no damaged copy", m, status, len(staying))
		}
	}
	for _, m := range s.members {
		if tracked := s.findUnreclaimed(m); tracked != nil {
			return fmt.Sprintf("the store files of %v still have the %d bytes of the deleted record %.8s", m, len(tracked.Data), tracked.Key)
		}
	}
	return ""
}

// countIrreparableCopies counts the keys that m lists as damaged, if the record was never saved, a fault has destroyed that copy, and no disk has another.
func (s *simulation) countIrreparableCopies(m *member) (count int64) {
	for _, entry := range m.run.node.ListEntries(record.FullRange, math.MaxInt) {
		if tracked := s.recordsByKey[entry.Key]; entry.Damaged && tracked != nil && tracked.savedAt == 0 && m.destroyedAt[entry.Key] != 0 && len(s.listHolders(entry.Key)) == 0 {
			count++
		}
	}
	return count
}

// findUnreclaimed returns a record that m has deleted but whose bytes still occupy whole blocks, or nil.
func (s *simulation) findUnreclaimed(m *member) *trackedRecord {
	for _, tracked := range s.records {
		if len(tracked.Data) < 2*vfs.BlockSize || m.missingSince[tracked.Key] == 0 || m.disk.keys[tracked.Key] || m.destroyedAt[tracked.Key] != 0 {
			continue
		}
		current := m.disk.fs.Clone()
		for _, name := range listFiles(current, storeDirectory) {
			if content, _ := vfs.ReadFile(current, name); bytes.Contains(content, tracked.Data) {
				return tracked
			}
		}
	}
	return nil
}
