package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// blockTableWrites makes every save of the member table hang on members.
func blockTableWrites(members []*member) {
	for _, m := range members {
		m.disk.trigger = func(operation memfs.Operation, name string) {
			if operation == memfs.OperationWrite && strings.HasPrefix(name, "membership") && !strings.Contains(name, "votes") {
				sched.Sleep(m.run.process, time.Hour)
			}
		}
	}
}

// groupChange replaces 3 members in the group of key, whose nearest founders are given. It returns the 3 that have entered the group,
// and all other founders but the 2 nearest. The table writes of those others are blocked.
type groupChange func(s *simulation, key record.Key, nearest []*member) (entered, others []*member)

// runForgottenChange cuts the members that have entered a group off with 2 old members. The others lose power before they have saved the change,
// and save a record in the old group. The 5 that are cut off must not answer "not found".
func runForgottenChange(t *testing.T, changeGroup groupChange) {
	for _, shouldLapse := range []bool{false, true} {
		runPlan(t, fmt.Sprint("lapse ", shouldLapse), 1, func(s *simulation, shouldLapse bool) {
			s.startNetworkAt(placement.SpreadPositions(24), time.Hour)
			tracked := s.createRecordNear(s.members[:groupSize])
			nearest := s.listNearest(tracked.Key, s.members)
			entered, others := changeGroup(s, tracked.Key, nearest)
			side := slices.Concat(nearest[:2], entered)
			s.dropPackets(func(_ *simnet.Packet, sender, receiver *member) bool {
				return slices.Contains(side, sender) != slices.Contains(side, receiver)
			})
			s.sleep(time.Second)
			for _, m := range others {
				m.disk.trigger, m.isLeaving = nil, false
			}
			s.restartMembers(others)
			if s.sleep(30 * time.Second); shouldLapse {
				s.sleep(s.networkFile.LeaseDuration())
			}
			if s.callThrough(others[0], s.writeRecord, tracked); tracked.savedAt == 0 {
				s.fail(checkScript, "the old group did not save the record")
			}
			if shouldLapse {
				for _, m := range others[:writeQuorum] {
					s.stopNode(m, false)
				}
				s.round.filters = nil
				s.sleep(time.Minute)
			}
			s.callThrough(side[0], s.readRecord, tracked)
		}, shouldLapse)
	}
}

func TestForgottenNewcomersGiveNoAbsentVote(t *testing.T) {
	t.Parallel()
	runForgottenChange(t, func(s *simulation, key record.Key, nearest []*member) (entered, others []*member) {
		blockTableWrites(nearest[2:])
		for index := range byte(3) {
			position := placement.Position(key)
			position[len(position)-1] ^= index
			entered = append(entered, s.impair(s.admitMember(position))...)
			s.startNode(entered[index])
		}
		s.sleep(10 * time.Second)
		return entered, nearest[2:]
	})
}

func TestForgottenLeaversGiveNoAbsentVote(t *testing.T) {
	t.Parallel()
	runForgottenChange(t, func(s *simulation, _ record.Key, nearest []*member) (entered, others []*member) {
		entered, others = nearest[7:10], slices.Concat(nearest[2:7], nearest[10:])
		s.callThrough(nearest[0], s.writeRecord, s.createRecordNear(s.members[:groupSize]))
		blockTableWrites(others)
		s.dropPackets(func(packet *simnet.Packet, _, _ *member) bool { return getMethod(packet) == wire.MethodChallenge })
		s.askToLeave(others[:3])
		s.sleep(10 * time.Second)
		return entered, others
	})
}

func TestForgottenEvictionsGiveNoAbsentVote(t *testing.T) {
	t.Parallel()
	runForgottenChange(t, func(s *simulation, _ record.Key, nearest []*member) (entered, others []*member) {
		entered, others = nearest[7:10], slices.Concat(nearest[2:7], nearest[10:])
		s.sleep(s.networkFile.LeaseDuration())
		for _, m := range others[:3] {
			s.stopNode(m, true)
		}
		s.sleep(s.networkFile.DepartureTimeout() - time.Second)
		blockTableWrites(others[3:])
		s.waitForActiveCount(slices.Concat(nearest[:2], entered), 21)
		s.sleep(5 * time.Second)
		return entered, others
	})
}
