package lifecycle

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// MissedActivations has the members that became active while a node was away, and whose tables it has not copied since. It is immutable.
//
// A table from a backup lacks the members that have joined and been evicted since. Such an eviction is distant only behind 8 members
// that became active after its subject had the record. That table lacks those 8 activations, and the table of each of the 8 has the subject.
type MissedActivations []placement.Position

// IsActivation reports whether member, which supersedes previous unless that is nil, has become active since previous.
// A return or a step back takes at least 2 changes of state before the member is active again, and a raise of the incarnation takes 1.
func IsActivation(member, previous *identity.Member) bool {
	return member.GetState() == identity.StateActive &&
		(previous == nil || previous.GetState() != identity.StateActive || member.GetStateSequence() > previous.GetStateSequence()+1)
}

// IsOutdated reports whether the table may lack a distant eviction. It takes more activations than dishonest members can feign.
func (m MissedActivations) IsOutdated() bool { return len(m) >= quorum.Intersecting }

// CopiedTables has the members whose tables a node has copied.
type CopiedTables struct {
	// Recent has those that were copied under the node's present lease, and whether each knew of no loss or rollback of its table.
	Recent map[placement.Position]bool
	// Intact were copied after their latest missed activation, and then knew of no loss or rollback of their tables.
	Intact []placement.Position
}

// IsRepairedBy reports whether an outdated table has every tombstone after copied. Each of present may be the last with a tombstone.
// A lost table may have had one too, and so may a missed member that has departed before its intact table was copied. Those count like missed activations.
func (m MissedActivations) IsRepairedBy(copied CopiedTables, present []*identity.Member) bool {
	var unavailable MissedActivations
	for _, member := range present {
		if isIntact, isCopied := copied.Recent[member.Position()]; !isCopied {
			return false
		} else if !isIntact {
			unavailable = unavailable.Add(member.Position())
		}
	}
	for _, position := range m {
		if !copied.Recent[position] && !slices.Contains(copied.Intact, position) {
			unavailable = unavailable.Add(position)
		}
	}
	return !unavailable.IsOutdated()
}

// Add returns m with position. Only the latest result may be extended again.
func (m MissedActivations) Add(position placement.Position) MissedActivations {
	if !m.IsOutdated() && slices.Contains(m, position) { // Above that limit, a duplicate changes no result.
		return m
	}
	return append(m, position)
}

// Remove returns m without position, and without duplicates.
func (m MissedActivations) Remove(position placement.Position) MissedActivations {
	distinct := slices.Compact(slices.SortedFunc(slices.Values(m), placement.Position.Compare))
	return slices.DeleteFunc(distinct, func(missed placement.Position) bool { return missed == position })
}
