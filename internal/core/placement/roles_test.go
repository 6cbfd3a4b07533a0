package placement

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// listHolders returns those of r in ascending order.
func (r *Ring) listHolders() (holders []Holder) {
	for position := range r.WalkSuccessors(Position{}) {
		slot, _ := r.index.findSlot(position)
		holders = append(holders, Holder{position, r.index.getPrefixes(slot), r.getReach(slot)})
	}
	return holders
}

// deriveFrom returns the ring with exactly holders, through ChangeRoles.
func (r *Ring) deriveFrom(holders []Holder) *Ring {
	var changes []RoleChange
	for _, holder := range holders {
		changes = append(changes, holder.ToRoleChange())
	}
	for _, former := range r.listHolders() {
		if !slices.ContainsFunc(holders, func(holder Holder) bool { return holder.Position == former.Position }) {
			changes = append(changes, NewRemoval(former.Position))
		}
	}
	return r.ChangeRoles(changes...)
}

func compareWithOracle(t *testing.T, random *rand.Rand, ring *Ring, expected *oracleRing, members []Holder) {
	t.Helper()
	key, member := drawKey(random, random.IntN(4)), members[random.IntN(len(members))]
	positions, everyKey := NewRingPositions(member.Position, member.Prefixes), record.RangeSet{record.FullRange}
	byIdentity := slices.SortedFunc(expected.WalkNearestByIdentity(key), Position.Compare)
	successorIndex, _ := slices.BinarySearchFunc(byIdentity, Position(key), Position.Compare)
	successors := slices.Concat(byIdentity[successorIndex:], byIdentity[:successorIndex])
	predecessors := slices.Collect(ring.WalkPredecessors(Position(key)))
	slices.Reverse(predecessors)
	// If a group has the farthest holder of its ring, either way around reaches that one. Both implementations then depend on their index.
	ranked := slices.Collect(expected.WalkNearest(key))
	hasArc := len(ranked) > 0 && !expected.FindGroup(key).Contains(ranked[len(ranked)-1])
	for name, results := range map[string][2]any{
		"Len":                   {ring.Len(), expected.Len()},
		"SplitCells":            {slices.Collect(ring.SplitCells(everyKey)), slices.Collect(expected.SplitCells(everyKey))},
		"FindGroup":             {ring.FindGroup(key), expected.FindGroup(key)},
		"FindPhase":             {!hasArc || ring.FindPhase(key) == expected.FindPhase(key), true},
		"ListFollowers":         {!hasArc || slices.Equal(ring.ListFollowers(key, member.Position), expected.ListFollowers(key, member.Position)), true},
		"FindResponsibility":    {ring.FindResponsibility(member.Position), expected.FindResponsibility(member.Position)},
		"FindKeysWithinRank":    {ring.FindKeysWithinRank(member.Position, 3), expected.FindKeysWithinRank(member.Position, 3)},
		"WalkNearest":           {slices.Collect(ring.WalkNearest(key)), slices.Collect(expected.WalkNearest(key))},
		"WalkNearestByIdentity": {slices.Collect(ring.WalkNearestByIdentity(key)), slices.Collect(expected.WalkNearestByIdentity(key))},
		"ListNeighbors":         {ring.ListNeighbors(positions, 4), expected.ListNeighbors(positions, 4)},
		"HasFullGroups":         {ring.HasFullGroups(member.Position), expected.HasFullGroups(member.Position)},
		"WalkSuccessors":        {slices.Equal(slices.Collect(ring.WalkSuccessors(Position(key))), successors), true},
		"WalkPredecessors":      {slices.Equal(predecessors, successors), true},
		"GetHolder":             {len(byIdentity) == 0 || ring.GetHolder(len(byIdentity)/2) == byIdentity[len(byIdentity)/2], true},
	} {
		if !reflect.DeepEqual(results[0], results[1]) {
			t.Fatalf("%s for key %s and member %s = %v, expected %v", name, key, member.Position, results[0], results[1])
		}
	}
}

func TestRingsMatchTheOracle(t *testing.T) {
	for seed := range uint64(48) {
		random, ringCount := rand.New(rand.NewPCG(seed, 2)), 1<<(seed%3)
		members := drawHolders(random, 60, ringCount, int(seed%4))
		roles := map[Position]Role{}
		for _, member := range members[:len(members)/2] {
			roles[member.Position] = member.ToRoleChange().Role
		}
		ring := NewRings(ringCount, slices.Clone(members[:len(members)/2]))
		selectHolders := func(unlimited ...Role) *oracleRing {
			var holders []Holder
			for _, member := range members {
				if role := roles[member.Position]; role == RoleUnlimited || slices.Contains(unlimited, role) {
					holders = append(holders, Holder{Position: member.Position, Prefixes: member.Prefixes})
				} else if role == RoleLimited {
					holders = append(holders, member)
				}
			}
			return newOracleRings(ringCount, holders)
		}
		for range 12 {
			var changes []RoleChange
			for _, index := range random.Perm(len(members))[:random.IntN(6)] {
				if random.IntN(40) == 0 { // A key that is admitted twice has other prefixes.
					members[index].Prefixes = members[index].Prefixes.WithKey(drawKey(random, 0))
				}
				change := members[index].ToRoleChange()
				if random.IntN(2) == 0 {
					change.Role = []Role{RoleNone, RoleNone, RoleWaiting, RoleLeaving}[random.IntN(4)]
				}
				changes, roles[change.Position] = append(changes, change), change.Role
			}
			ring.WithHolder(Position{0x77, 1}, members[0].Prefixes) // A branch must not affect its origin.
			ring = ring.ChangeRoles(changes...).WithDenseIndex()
			compareWithOracle(t, random, ring, selectHolders(), members)
			compareWithOracle(t, random, ring.WithoutLimitedHolders(), selectHolders().WithoutLimitedHolders(), members)
			compareWithOracle(t, random, ring.WithRoles(RoleLimited, RoleWaiting), selectHolders(RoleLimited, RoleWaiting), members)
		}
	}
}

func TestNewcomerSharesTheFlatIndex(t *testing.T) {
	holders := listFounders(20, 8)
	before := NewRings(8, holders[:19])
	if after := before.WithHolder(holders[19].Position, holders[19].Prefixes); after.index.flat != before.index.flat || after.Len() != 20 {
		t.Errorf("a ring of %d holders has copied its index for one newcomer", after.Len())
	}
}

func TestSparseRingGetsItsOwnIndex(t *testing.T) {
	holders := listFounders(100, 8)
	if count := NewRings(8, holders).deriveFrom(holders[:10]).WithDenseIndex().index.countMembers(); count != 10 {
		t.Errorf("the index of 10 holders has %d members", count)
	}
}
