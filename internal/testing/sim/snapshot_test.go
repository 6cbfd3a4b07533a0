package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

type rollback struct {
	// memberCount is 24 if it is zero.
	memberCount int
	// restoredCount holders return with a snapshot of their latest run from before the write, or with an empty disk if isWiped.
	// The other holders are stopped. The first skippedCount members of the group have missed the write.
	skippedCount, restoredCount int
	isWiped                     bool
	// uptime is the time from the write until the holders stop, and downtime that until the restored ones start.
	uptime, downtime time.Duration
	// earlyCount of the restored holders start one outage before the others.
	earlyCount int
	// outage is the time for which clients read before the other holders return.
	outage time.Duration
	// shouldRestartAll restarts every other member while the holders are stopped.
	shouldRestartAll bool
}

// stopAndRestoreHolders saves a record, stops its holders and replaces the disks of the restored ones.
func (s *simulation) stopAndRestoreHolders(plan rollback) (tracked *trackedRecord, restored, stopped []*member) {
	s.startNetworkAt(placement.SpreadPositions(cmp.Or(plan.memberCount, 24)), time.Minute)
	group := s.members[:groupSize]
	skipped, holders := group[:plan.skippedCount], group[plan.skippedCount:]
	restored, stopped = holders[:plan.restoredCount], holders[plan.restoredCount:]
	entry := s.members[min(2*groupSize, len(s.members)-1)]
	s.callThrough(entry, s.writeRecord, s.createRecordNear(group)) // The snapshots are not empty.
	s.sleep(s.networkFile.LeaseDuration())
	var snapshots []*memfs.FS
	for _, m := range restored {
		if snapshots = append(snapshots, m.disk.fs.CloneDurable()); plan.isWiped {
			snapshots[len(snapshots)-1] = memfs.New(s.random.Uint64())
		}
	}
	s.dropPackets(func(packet *simnet.Packet, sender, receiver *member) bool {
		return getMethod(packet) >= wire.MethodWrite && (slices.Contains(skipped, sender) || slices.Contains(skipped, receiver))
	})
	tracked = s.createRecordNear(group)
	s.callThrough(entry, s.writeRecord, tracked)
	s.sleep(plan.uptime)
	for _, m := range holders {
		s.stopNode(m, false)
	}
	if s.round.filters = nil; plan.shouldRestartAll {
		s.restartMembers(s.selectMembers((*member).isServing))
	}
	for index, m := range restored {
		s.restoreSnapshot(m, snapshots[index])
	}
	return tracked, restored, stopped
}

// restoreHolders leaves a saved record on at most 2 stopped members, while the rest of its group runs.
func (s *simulation) restoreHolders(plan rollback) {
	tracked, restored, stopped := s.stopAndRestoreHolders(plan)
	if plan.earlyCount > 0 {
		s.restartAfter(0, restored[:plan.earlyCount]...)
		s.readRepeatedly([]*trackedRecord{tracked}, plan.outage, 500*time.Millisecond)
	}
	s.restartAfter(plan.downtime, restored[plan.earlyCount:]...)
	s.readRepeatedly([]*trackedRecord{tracked}, plan.outage, 500*time.Millisecond)
	s.restartAfter(0, stopped...)
	s.checkConvergence()
}

func TestRestoredSnapshotsDoNotHideStoppedHolders(t *testing.T) {
	t.Parallel()
	// The departure timeout is 10 s, so an outage of 6 s ends before the stopped holders are evicted, and one of 30 s long after it.
	const short, long, uptime = 6 * time.Second, 30 * time.Second, 5 * time.Second
	for name, plan := range map[string]rollback{
		"five just after the write":                        {restoredCount: 5, outage: short},
		"three just after a minimal write":                 {skippedCount: 2, restoredCount: 3, outage: short},
		"five just after the write, holders evicted":       {restoredCount: 5, outage: long},
		"three just after the write, holders evicted":      {skippedCount: 2, restoredCount: 3, outage: long},
		"six just after the write, holder evicted":         {restoredCount: 6, outage: 2 * long},
		"four and a whole-network restart, holder evicted": {skippedCount: 2, restoredCount: 4, outage: 2 * long, shouldRestartAll: true},
		"five, holders evicted":                            {restoredCount: 5, uptime: uptime, outage: long},
		"three, holders evicted":                           {skippedCount: 2, restoredCount: 3, uptime: uptime, outage: long},
		"five after a whole-network restart":               {restoredCount: 5, uptime: 3 * uptime, outage: long, shouldRestartAll: true},
		"five after their own eviction":                    {restoredCount: 5, uptime: uptime, downtime: 20 * time.Second, outage: long},
		"five empty disks, holders evicted":                {restoredCount: 5, isWiped: true, uptime: uptime, outage: long},
	} {
		runPlan(t, name, 1, (*simulation).restoreHolders, plan)
	}
}

// A leaver hands over only the records that it still has.
func TestLeaveAfterALossDoesNotHideStoppedHolders(t *testing.T) {
	t.Parallel()
	type leave struct {
		rollback
		leaverCount int
	}
	for name, plan := range map[string]leave{
		"the only empty disk":       {rollback{skippedCount: 2, restoredCount: 1, isWiped: true}, 1},
		"one of four snapshots":     {rollback{skippedCount: 2, restoredCount: 4}, 1},
		"three of five empty disks": {rollback{restoredCount: 5, isWiped: true}, 3},
	} {
		runPlan(t, name, 1, func(s *simulation, plan leave) {
			tracked, restored, stopped := s.stopAndRestoreHolders(plan.rollback)
			s.restartAfter(0, restored...)
			s.sleep(2 * time.Second)
			s.askToLeave(restored[:plan.leaverCount])
			s.readRepeatedly([]*trackedRecord{tracked}, 40*time.Second, 500*time.Millisecond)
			s.restartAfter(0, stopped...)
			s.checkConvergence()
		}, plan)
	}
}

// With 8 members, the eviction of the holder leaves 7 active ones, and it returns as a joining member.
func TestSevenActiveMembersWaitForTheLastHolder(t *testing.T) {
	t.Parallel()
	for memberCount, seed := range map[int]uint64{7: 1, 8: 5} {
		plan := rollback{memberCount: memberCount, skippedCount: 2, restoredCount: 4, isWiped: true, uptime: 15 * time.Second, outage: 30 * time.Second}
		runPlan(t, fmt.Sprint(memberCount, " members"), seed, (*simulation).restoreHolders, plan)
	}
}

// The later members answer summaries before they have the member table.
func TestMemberWithoutFirstLeaseDoesNotCountAsASource(t *testing.T) {
	t.Parallel()
	plan := rollback{memberCount: 8, skippedCount: 2, restoredCount: 4, earlyCount: 2, uptime: 15 * time.Second, outage: 20 * time.Second}
	runPlan(t, "staggered", 5, (*simulation).restoreHolders, plan)
}

// returnInRandomOrder exceeds the fault budget of the random scenarios: up to all but one holder of a record lose it.
func (s *simulation) returnInRandomOrder() {
	plan := rollback{memberCount: drawOne(s, 7, 8, 8, 9, 10, 12, 16), skippedCount: drawOne(s, 0, 1, 2, 2), isWiped: s.drawChance(0.5), uptime: drawOne(s, 0, 15*time.Second)}
	plan.restoredCount, plan.shouldRestartAll = groupSize-plan.skippedCount-drawOne(s, 1, 1, 2, 3), s.drawChance(0.3)
	tracked, restored, stopped := s.stopAndRestoreHolders(plan)
	if !plan.isWiped && s.drawChance(0.5) {
		s.wipeDisk(restored[0])
	}
	for _, m := range slices.Concat(restored, stopped) {
		s.startNode(m)
		s.readRepeatedly([]*trackedRecord{tracked}, s.drawDuration(drawOne(s, time.Millisecond, time.Second, 30*time.Second)), 300*time.Millisecond)
		if s.drawChance(0.2) {
			s.restartMembers(drawOne(s, []*member{m}, s.selectMembers((*member).isServing)))
		}
	}
	s.checkConvergence()
}

func TestHoldersWithLostDisksReturnInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		runPlan(t, "random", seed<<32, func(s *simulation, _ struct{}) { s.returnInRandomOrder() }, struct{}{})
	}
}
