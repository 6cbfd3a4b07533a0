package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// resetMemberTables stops members, removes their member tables, and gives them a first-start file.
func (f *guardFixture) resetMemberTables(members []*member) {
	f.removeMemberTables(members)
	f.createFirstStartFiles(members)
}

func (f *guardFixture) removeMemberTables(members []*member) {
	for _, m := range members {
		f.stopNode(m, false)
		for _, name := range listFiles(m.disk.fs, "membership") {
			requireSuccess(m.disk.fs.Remove(name))
		}
	}
}

func (f *guardFixture) createFirstStartFiles(members []*member) {
	for _, m := range members {
		f.stopNode(m, false)
		requireSuccess(membership.CreateFirstStartFile(m.disk.fs, m.key.Public()))
	}
}

// The recovery in docs/operating.md relies on this.
func TestFirstStartKeepsTheMembersOfALostTable(t *testing.T) {
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		founders := slices.Clone(f.members)
		f.joinAtOffsets(0, groupSize, defaultCapacityBytes)
		saved := f.saveDenseRecords()[0]
		f.removeMemberTables(f.members)
		for _, m := range f.members {
			f.startNode(m)
		}
		for _, founder := range founders {
			f.require(f.waitUntil(time.Minute, time.Second, func() bool {
				return founder.isServing() && len(founder.run.node.ListMembers()) == len(f.members)
			}), "%v does not list every member", founder)
		}
		f.sleep(settleDuration)
		f.createFirstStartFiles(f.members)
		for _, m := range founders {
			f.startNode(m)
		}
		f.sleep(settleDuration)
		err := f.readThrough(founders[0], saved.Key)
		f.require(errors.Is(err, api.ErrUnavailable), "with its holders stopped, the read of a saved record returned %v", err)
		f.startAndWaitForVotes(f.members)
		f.require(f.readThrough(founders[0], saved.Key) == nil, "%.8s is unreadable after the recovery", saved.Key)
	})
}

// See journal/bugs/first-start-forgets-later-members.md.
func TestKnownBugFirstStartForgetsRunningHolders(t *testing.T) {
	runKnownBug(t, "first-start-forgets-later-members", groupSize, func(f *guardFixture) error {
		founders := slices.Clone(f.members)
		holders := f.joinAtOffsets(0, groupSize, defaultCapacityBytes)
		saved := f.saveDenseRecords()[0]
		delete(f.recordsByKey, saved.Key) // checkAbsentVote would end the run before the read returns.
		f.resetMemberTables(f.members)
		f.round.filters = []*packetFilter{{func(packet *simnet.Packet) {
			if slices.Contains(holders, f.membersByKey[packet.From]) {
				packet.Delay += time.Second
			}
		}}}
		for _, m := range holders {
			f.startNode(m)
		}
		f.sleep(settleDuration)
		for _, m := range founders {
			f.startNode(m)
		}
		f.sleep(500 * time.Millisecond)
		err := f.readThrough(founders[0], saved.Key)
		f.removeFilters()
		f.startAndWaitForVotes(f.members)
		f.require(f.readThrough(founders[0], saved.Key) == nil, "%.8s is unreadable after the recovery", saved.Key)
		if errors.Is(err, api.ErrNotFound) {
			return fmt.Errorf("a saved record was on the running %v, and its read returned: %w", holders, err)
		}
		f.require(err == nil || errors.Is(err, api.ErrUnavailable), "the read returned %v", err)
		return nil
	})
}

func TestKnownBugRejoinedMemberLeavesAfterFirstStart(t *testing.T) {
	runKnownBug(t, "first-start-repeats-a-leave", groupSize+3, func(f *guardFixture) error {
		evicted, remaining, rejoiner := f.members[0], f.members[1:], f.members[5]
		f.askToLeave([]*member{rejoiner})
		f.requireDeparture(rejoiner, time.Minute, true)
		f.sleep(time.Second)
		f.stopNode(evicted, false)
		rejoiner.isRetired, rejoiner.isLeaving, rejoiner.shouldRejoin = false, false, true
		f.startAndWaitForVotes(remaining)
		rejoiner.shouldRejoin = false
		f.waitForEvictions(rejoiner, []*member{evicted})
		f.resetMemberTables(remaining)
		f.startAndWaitForVotes(remaining)
		f.startNode(evicted)
		if f.waitUntil(time.Minute, time.Second, func() bool { return rejoiner.isRetired }) {
			return fmt.Errorf("%v has left again without a request", rejoiner)
		}
		return nil
	})
}
