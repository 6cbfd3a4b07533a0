package voting

import (
	"fmt"
	"math/bits"
	"reflect"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// runWriteDuringLapse cuts off the members of the first group that are not in faultyMask. Newcomers then join at the ranks in newcomerMask,
// every write quorum of that group saves a record, and the newcomers are evicted. It returns the number of faulty members.
func (m *model) runWriteDuringLapse(faultyMask, newcomerMask uint, fault func(*model, *modelMember)) int {
	originals := slices.Clone(m.members)
	for index, member := range originals {
		if member.records, member.isSilent = 0, faultyMask>>index&1 == 0; member.isSilent {
			member.ledger.RestartCatchUp()
		}
	}
	var newcomers []*modelMember
	for rank := range bits.Len(newcomerMask) {
		if newcomerMask>>rank&1 == 1 {
			newcomers = append(newcomers, m.addMember(rank))
		}
	}
	m.publishTable()
	m.writeToEveryQuorum()
	for _, newcomer := range newcomers {
		evictMember(m, newcomer)
	}
	for _, member := range originals {
		if member.isSilent {
			member.isSilent = false
		} else {
			fault(m, member)
		}
	}
	m.publishTable()
	return bits.OnesCount(faultyMask) + len(newcomers)
}

// A member whose lease has lapsed may have been displaced meanwhile, so that a group without it has saved records.
func TestEveryWriteDuringALapse(t *testing.T) {
	for name, fault := range map[string]func(*model, *modelMember){"evicted": evictMember, "rolled back": rollBackMember} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			initial, step := newModel(), uint(1)
			if testing.Short() {
				step = 101
			}
			for masks := uint(0); masks < 1<<(2*quorum.GroupSize); masks += step {
				m, faultyMask, newcomerMask := initial.clone(), masks>>quorum.GroupSize, masks%(1<<quorum.GroupSize)
				if faultyCount := m.runWriteDuringLapse(faultyMask, newcomerMask, fault); m.compareGroup() > 0 && faultyCount < quorum.Write {
					m.violation = fmt.Sprintf("a member is incomplete with only %d faulty ones", faultyCount)
				}
				if m.violation != "" {
					t.Fatalf("%s, with the faulty members %07b and newcomers at the ranks %07b", m.violation, faultyMask, newcomerMask)
				}
			}
		})
	}
}

// Four members are evicted and return, and the other three only lose their leases. The successors were in no group without those three.
func TestFaultySuccessorsOfFourMembersBlockNothing(t *testing.T) {
	for evictedMask := range uint(1) << quorum.GroupSize {
		m := newModel()
		for index, member := range m.members {
			if member.ledger.RestartCatchUp(); evictedMask>>index&1 == 1 {
				evictMember(m, member)
			}
		}
		m.publishTable()
		for _, successor := range m.members[quorum.GroupSize:] {
			evictMember(m, successor)
		}
		m.publishTable()
		if actual, expected := m.compareGroup() == 0, bits.OnesCount(evictedMask) < quorum.Write; actual != expected || m.violation != "" {
			t.Errorf("with the evicted members %07b, the group is complete = %v, expected %v; violation: %q", evictedMask, actual, expected, m.violation)
		}
	}
}

// The two runs differ in whether a record survives on the evicted member only, and no report differs. So no rule can complete the first.
func TestRestartsAreIndistinguishableFromRollbacks(t *testing.T) {
	var reports [2][]Report
	for runIndex, isRolledBack := range []bool{false, true} {
		m := newModel()
		for index, member := range m.members {
			if member.records = 0; isRolledBack && index < quorum.Write {
				member.records = 1
			}
			if index == 0 {
				evictMember(m, member)
			} else if index < quorum.Write && isRolledBack {
				member.restart(member.snapshot)
			} else if index < quorum.Write {
				member.restart(member.readDisk())
			}
		}
		m.publishTable()
		for _, member := range m.members[1:] {
			if reports[runIndex] = append(reports[runIndex], member.ledger.BuildReport(record.FullRange, true)); member.records != 0 {
				t.Fatalf("member %d has the records %b, expected none", member.tenure.Position[0], member.records)
			}
		}
		if incompleteCount := m.compareGroup(); incompleteCount != quorum.GroupSize {
			t.Errorf("with isRolledBack = %v, %d members are incomplete, expected all", isRolledBack, incompleteCount)
		}
	}
	if !reflect.DeepEqual(reports[0], reports[1]) {
		t.Errorf("the reports are %+v after restarts and %+v after rollbacks, expected the same", reports[0], reports[1])
	}
}

func TestFaultyHoldersAreCountedForEachKey(t *testing.T) {
	cell, lower, upper := buildRange(100, 119), buildRange(100, 109), buildRange(110, 119)
	intact, continuous := Report{Disk: DiskIntact}, Report{Disk: DiskIntact, HasHistory: true}
	inLower, inUpper := Report{Disk: DiskIntact, PartialHistory: record.RangeSet{lower}}, Report{Disk: DiskIntact, PartialHistory: record.RangeSet{upper}}
	// Four faulty holders of fourKeys are nearer than the sources, which are at 90 to 93.
	for _, testCase := range []struct {
		name     string
		fourKeys record.Range
		fifth    faultyHolder
		reports  []Report
		expected bool
	}{
		{"holders of different keys", lower, faultyHolder{placement.Position{200}, upper}, nil, false},
		{"one common key", upper, faultyHolder{placement.Position{200}, record.Span(cell.First, upper.First)}, nil, true},
		{"behind 3 sources", cell, faultyHolder{placement.Position{200}, cell}, []Report{continuous, continuous, continuous}, false},
		{"behind 2 sources", cell, faultyHolder{placement.Position{200}, cell}, []Report{continuous, continuous, intact}, true},
		{"restarted source", cell, faultyHolder{placement.Position{200}, cell}, []Report{continuous, continuous, {HasHistory: true}}, true},
		{"partly unverified source", cell, faultyHolder{placement.Position{200}, cell}, []Report{continuous, continuous, {Disk: DiskUnverified, UnverifiedKeys: record.RangeSet{upper}, HasHistory: true}}, true},
		{"third source in one part", cell, faultyHolder{placement.Position{200}, cell}, []Report{continuous, continuous, inLower}, true},
		{"third source in each part", cell, faultyHolder{placement.Position{200}, cell}, []Report{continuous, continuous, inLower, inUpper}, false},
		{"nearer to the last keys", cell, faultyHolder{placement.Position{140}, cell}, []Report{continuous, continuous, continuous}, true},
	} {
		survey, faulty := Survey{Keys: cell, IsNearer: placement.IsNearer}, []faultyHolder{testCase.fifth}
		for index := range byte(quorum.Write - 1) {
			faulty = append(faulty, faultyHolder{placement.Position{100, index}, testCase.fourKeys})
		}
		for index, report := range testCase.reports {
			position := placement.Position{byte(90 + index)}
			survey.Group, survey.Sources = append(survey.Group, position), append(survey.Sources, Source{position, report})
		}
		if actual := survey.containsWriteQuorum(faulty); actual != testCase.expected {
			t.Errorf("%s: containsWriteQuorum = %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}

func TestHolderThatIsNearerOnlyInsideTheCellIsNotBehind(t *testing.T) {
	survey := Survey{IsNearer: placement.IsNearer}
	if survey.isBehindSources(record.FullRange, placement.Position{128}, []placement.Position{{0}, {1}, {2}}) {
		t.Error("a holder in the middle of the cell is behind the sources at its ends, expected it not to be")
	}
}
