package voting

import (
	"iter"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// FallbackSearchRadius is the search radius after a recovery of the network or an accepted loss, which leave no evidence for another.
const FallbackSearchRadius = 64

// GetActivation returns the cellreport.NewActivation of member, which is active.
func GetActivation(member *identity.Member) Tenure {
	return cellreport.NewActivation(Tenure{Position: member.Position(), Incarnation: member.Incarnation}, member.GetStateSequence())
}

// ComputeSearchRadius returns the rank in nearest, the members in ascending order of their distance from a key, from which on no disk
// has a saved record that the asker lacks. The result exceeds their number if there is no such rank, and is at most maxRadius.
//
// A member behind quorum.GroupSize active ones was in the group only before one of those became active. That rules out a founder
// that has always been active, and the asker has the records from before each activation for which isCovered is true.
func ComputeSearchRadius(nearest iter.Seq[*identity.Member], isCovered func(activation Tenure) bool, maxRadius int) int {
	radius, coveredCount, recoveredCount := 1, 0, 0
	for member := range nearest {
		switch {
		case member.GetState() != identity.StateActive:
		case member.Incarnation == 0 && member.GetStateSequence() == 0, isCovered(GetActivation(member)):
			coveredCount++
		case member.Incarnation != 0 && member.GetRelativeIncarnation() == 0:
			recoveredCount++
		}
		if coveredCount == quorum.GroupSize || recoveredCount == FallbackSearchRadius || radius == maxRadius {
			break
		}
		radius++
	}
	return radius
}
