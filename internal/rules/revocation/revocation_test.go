package revocation

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestQuorumsByHolderCount(t *testing.T) {
	notified := &identity.Member{Acknowledgement: &identity.Acknowledgement{Stage: identity.StageNotified}}
	for _, testCase := range []struct {
		unawareCount, notifiedCount, writeQuorum int
		allowsAbsentVote                         bool
	}{{0, 0, 5, true}, {2, 0, 5, true}, {2, 1, 5, false}, {3, 0, 6, false}, {4, 3, 7, false}, {5, 0, 8, false}, {0, 7, 5, false}} {
		holders := slices.Concat(slices.Repeat(Holders{{}}, testCase.unawareCount), slices.Repeat(Holders{notified}, testCase.notifiedCount))
		if holders.GetWriteQuorum() != testCase.writeQuorum || holders.AllowsAbsentVote() != testCase.allowsAbsentVote {
			t.Errorf("GetWriteQuorum() = %d and AllowsAbsentVote() = %v, expected %+v", holders.GetWriteQuorum(), holders.AllowsAbsentVote(), testCase)
		}
	}
}

func drawKey(random *rand.Rand) (key record.Key) {
	for index := range key {
		key[index] = byte(random.Uint32())
	}
	return key
}

// drawMembers returns count copies of template at random positions.
func drawMembers(random *rand.Rand, ringCount, count int, template identity.Member) (members []*identity.Member) {
	for range count {
		member, prefixes := template, make([]uint32, ringCount)
		member.Certificate.Position = placement.Position(drawKey(random))
		for index := range prefixes {
			prefixes[index] = random.Uint32() | 1
		}
		if ringCount > 1 {
			member.Certificate.RingPrefixes = placement.NewRingPrefixes(prefixes)
		}
		members = append(members, &member)
	}
	return members
}

func buildRing(ringCount int, members []*identity.Member) *placement.Ring {
	var holders []placement.Holder
	for _, member := range members {
		holders = append(holders, member.Certificate.ToHolder())
	}
	return placement.NewRings(ringCount, holders)
}

func buildIndex(ringCount int, pending, present []*identity.Member) Index {
	for _, members := range [][]*identity.Member{pending, present} {
		slices.SortFunc(members, func(a, b *identity.Member) int { return a.Position().Compare(b.Position()) })
	}
	var census Census
	for _, member := range present {
		census.CountMember(member.Summarize(), 1)
	}
	return Index{}.Derive(pending, sortedTable(present), buildRing(ringCount, present), census)
}

// sortedTable is a Table that ascends by position.
type sortedTable []*identity.Member

func (t sortedTable) FindMember(position placement.Position) *identity.Member {
	return getMember(t, position)
}

func (t sortedTable) FindSummary(position placement.Position) (identity.Summary, bool) {
	return t.FindMember(position).Summarize(), true
}

var (
	founderTemplate  = identity.Member{State: identity.StateActive}
	newcomerTemplate = identity.Member{State: identity.StateActive, Incarnation: 1}
	pendingTemplate  = identity.Member{State: identity.StateRevoked, Incarnation: math.MaxUint64, Sequence: uint64(identity.RevocationPlain)}
)

// The revoked members know every founder, and none of up to 7 newcomers.
func TestHoldersIncludeTheRevokedMembersOfTheOldGroup(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for iteration := range 300 {
		ringCount := 1 << (2 * random.IntN(2))
		founders := drawMembers(random, ringCount, 7+random.IntN(30), founderTemplate)
		pending := drawMembers(random, ringCount, random.IntN(9), pendingTemplate)
		newcomers := drawMembers(random, ringCount, random.IntN(2)*random.IntN(8), newcomerTemplate)
		index, oldRing := buildIndex(ringCount, pending, slices.Concat(founders, newcomers)), buildRing(ringCount, slices.Concat(founders, pending))
		hasAlarm := len(index.ListBlocking(record.RangeSet{record.FullRange})) > 0
		for range 50 {
			key := drawKey(random)
			holders, oldGroup := index.FindHolders(key), oldRing.FindGroup(key)
			for _, member := range pending {
				isInGroup, isHolder := oldGroup.Contains(member.Position()), slices.Contains(holders, member)
				isExact := len(newcomers) == 0 && len(founders) > len(pending)
				if isInGroup && !isHolder || isExact && isHolder != isInGroup {
					t.Fatalf("iteration %d: %s is a holder of %s: %v; is in its old group: %v", iteration, member.Position(), key, isHolder, isInGroup)
				}
			}
			if !holders.AllowsAbsentVote() && !hasAlarm {
				t.Fatalf("iteration %d: ListBlocking is empty, although %s has %d holders", iteration, key, len(holders))
			}
		}
	}
}

func BenchmarkFindHolders(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	index := buildIndex(32, drawMembers(random, 32, 1000, pendingTemplate), drawMembers(random, 32, 40_000, newcomerTemplate))
	for b.Loop() {
		index.FindHolders(drawKey(random))
	}
}

// The revoked members may have evicted all others, and so be the group of any key.
func TestRevokedMajorityHoldsEveryKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	active := drawMembers(random, 1, 2*nearbyActiveCount, newcomerTemplate)
	for _, member := range active {
		member.Certificate.Position[0], member.Certificate.Position[1] = 0x80, 0
	}
	key := record.Key{0x80, 0, 0x80}
	for pendingCount, expected := range map[int]bool{len(active) - 1: true, len(active): false} {
		index := buildIndex(1, drawMembers(random, 1, pendingCount, pendingTemplate), active)
		if actual := index.FindHolders(key).AllowsAbsentVote(); actual != expected {
			t.Errorf("with %d pending revocations, AllowsAbsentVote() = %v, expected %v", pendingCount, actual, expected)
		}
	}
}

// A quorum of an old group is revoked or silent. Every newcomer that would displace one of its members must find that.
func TestNewcomerInAnOldGroupFindsItsQuorum(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for iteration := range 200 {
		ringCount, template := 1<<(2*random.IntN(2)), []identity.Member{founderTemplate, newcomerTemplate}[random.IntN(2)]
		members, key := drawMembers(random, ringCount, 12+random.IntN(30), template), drawKey(random)
		side := buildRing(ringCount, members).FindGroup(key)
		random.Shuffle(len(side), func(a, b int) { side[a], side[b] = side[b], side[a] })
		side = side[:quorum.Write]
		revoked := side[:1+random.IntN(len(side))]
		var pending, present []*identity.Member
		for _, member := range members {
			if !revoked.Contains(member.Position()) {
				present = append(present, member)
				continue
			}
			revocation := pendingTemplate
			revocation.Certificate = member.Certificate
			pending = append(pending, &revocation)
		}
		for _, newcomer := range drawMembers(random, ringCount, 20, newcomerTemplate) {
			keys := buildRing(ringCount, append(slices.Clone(present), newcomer)).FindResponsibility(newcomer.Position())
			newcomer.State = identity.StateJoining
			index := buildIndex(ringCount, pending, append(slices.Clone(present), newcomer))
			isHidden := slices.ContainsFunc(index.ListOldGroups(newcomer), func(group OldGroup) bool {
				silent := slices.DeleteFunc(slices.Clone(group.Active), func(member *identity.Member) bool { return !side.Contains(member.Position()) })
				return group.HasUnawareQuorum(len(silent))
			})
			if keys.Contains(key) && !isHidden {
				t.Fatalf("iteration %d: %s finds no unaware quorum at %s, beside %d revoked members", iteration, newcomer.Position(), key, len(revoked))
			}
		}
	}
}
