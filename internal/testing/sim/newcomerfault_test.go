package sim

import (
	"testing"
	"time"
)

// After two snapshots, a newcomer cannot rule out an earlier tenure while a possible holder is silent. So it is faulty where it is named as a former holder.
func TestKnownBugDisplacedNewcomerCountsAsFaulty(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "K74", guardMemberCount, func(f *guardFixture) error { return f.joinBesideFourFaultyHolders(true) })
}

func TestUndisplacedNewcomerRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		err := f.joinBesideFourFaultyHolders(false)
		f.require(err == nil, "%v", err)
	})
}

// joinBesideFourFaultyHolders destroys one member and crashes 3. While a fifth has no lease, a newcomer joins as the 7th member,
// and with isDisplaced another joins at the key. It returns the result of describeUndecidedRead.
func (f *guardFixture) joinBesideFourFaultyHolders(isDisplaced bool) error {
	for range 2 { // A newcomer then starts below the floor.
		f.requireSnapshot()
	}
	f.sleep(f.networkFile.LeaseDuration())
	destroyed, crashed, lapsed, sixth := f.nearest[0], f.nearest[1:writeQuorum-1], f.nearest[writeQuorum-1], f.nearest[writeQuorum]
	resume := f.expireLease(lapsed)
	f.destroyMember(destroyed)
	f.restartMembers(crashed)
	position := sixth.certificate.Position
	position[len(position)-1]++
	newcomer := f.impair(f.admitMember(position))[0]
	f.setActive(newcomer, true)
	f.require(f.nearest[groupSize-1] == newcomer, "the group is %v, expected %v as its last member", f.getGroup(), newcomer)
	f.startNode(newcomer)
	f.sleep(time.Second)
	if isDisplaced {
		second := f.admitAtKey()
		f.setActive(second, true)
		f.startNode(second)
	}
	f.sleep(time.Second)
	resume()
	return f.describeUndecidedRead(destroyed)
}
