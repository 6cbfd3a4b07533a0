package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/sim/simnet"
	"github.com/fenwick-commons/fenwick/internal/vfs/memfs"
)

// forgetNewcomers lets 3 newcomers take a cell over while no founder finishes a save of its table. They are then cut off with 2 members of the group.
// The other founders lose power, and save a record in the old group.
func (s *simulation) forgetNewcomers(shouldLapse bool) {
	s.startNetworkAt(placement.SpreadPositions(24), time.Hour)
	tracked := s.createRecordNear(s.members[:groupSize])
	nearest := s.listNearest(tracked.Key, s.members)
	side, others := slices.Clone(nearest[:2]), nearest[2:]
	for _, m := range others {
		m.disk.trigger = func(operation memfs.Operation, name string) {
			if operation == memfs.OperationWrite && strings.HasPrefix(name, "membership") {
				sched.Sleep(m.run.process, time.Hour)
			}
		}
	}
	for index := range byte(3) {
		position := placement.Position(tracked.Key)
		position[len(position)-1] ^= index
		side = append(side, s.impair(s.admitMember(position))...)
		s.startNode(side[len(side)-1])
	}
	s.sleep(10 * time.Second)
	s.dropPackets(func(_ *simnet.Packet, sender, receiver *member) bool {
		return slices.Contains(side, sender) != slices.Contains(side, receiver)
	})
	s.sleep(time.Second)
	for _, m := range others {
		m.disk.trigger = nil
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
}

func TestForgottenNewcomersGiveNoAbsentVote(t *testing.T) {
	for _, shouldLapse := range []bool{false, true} {
		runPlan(t, fmt.Sprint("lapse ", shouldLapse), 1, (*simulation).forgetNewcomers, shouldLapse)
	}
}
