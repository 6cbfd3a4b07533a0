package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// A joiner answers the emptied group, then copies the record from the displaced holder, and is paused. That holder then loses its disk.
func TestEarlierAnswerHidesNoCopyOnAJoiner(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		f := newGuardFixtureWithHour(s, 24, 10*time.Minute)
		key, entry, displaced := f.saved.Key, f.getFarthest(), f.nearest[groupSize-1]
		f.impair(f.members...)
		f.dropRequests(wire.MethodChallenge, func(sender, _ *member) bool { return sender == displaced })
		startJoiner := func(offset byte) *member {
			position := f.nearest[0].certificate.Position
			copy(position[:], key[:])
			position[4] ^= offset
			return f.impair(f.admitMember(position))[0]
		}
		first := startJoiner(1)
		f.startAndWaitForVotes([]*member{first})
		f.sleep(20 * time.Second)
		group, joiner, isCopyBlocked, isHolderCutOff := append(slices.Clone(f.nearest[:groupSize-1]), first), startJoiner(2), true, false
		f.dropRequests(wire.MethodSummarize, func(sender, _ *member) bool { return sender == joiner && isCopyBlocked })
		f.round.filters = append(f.round.filters, &packetFilter{func(packet *simnet.Packet) {
			sender, receiver := f.membersByKey[packet.From], f.membersByKey[packet.To]
			isCut := receiver == displaced && slices.Contains(group, sender) || sender == displaced && slices.Contains(group, receiver)
			packet.IsDropped = packet.IsDropped || isHolderCutOff && isCut
		}})
		f.startNode(joiner)
		f.sleep(5 * time.Second)
		f.require(displaced.disk.keys[key] && !joiner.disk.keys[key], "set-up: the record is on %v", f.listHolders(key))
		clear(f.recordsByKey)
		isHolderCutOff = true
		for _, m := range group {
			f.wipeDisk(m)
		}
		for _, m := range group {
			f.startNode(m)
		}
		f.sleep(80 * time.Second)
		f.require(len(f.listHolders(key)) == 1, "set-up: the record is on %v, expected %v", f.listHolders(key), displaced)
		isCopyBlocked = false
		f.require(f.waitUntil(3*time.Minute, 200*time.Microsecond, func() bool { return joiner.disk.keys[key] }), "set-up: the joiner has not copied the record")
		resume := f.pauseNode(joiner)
		f.wipeDisk(displaced)
		f.removeFilters()
		f.startNode(displaced)
		for range 8 {
			f.sleep(20 * time.Second)
			f.requireRead("while the joiner with the last copy is paused", entry, key, api.ErrUnavailable)
		}
		resume()
		f.sleep(time.Minute)
		f.requireRead("after the joiner has resumed", entry, key, nil)
	})
}
