package voting

import (
	"iter"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// FallbackSearchRadius is how many members from before a recovery of the network or an accepted loss count whatever their extents.
// It excludes no member: behind those, MayStoreKeys decides.
const FallbackSearchRadius = 64

// GetActivation returns the cellreport.NewActivation of member, which is active.
func GetActivation(member identity.Summary) Tenure {
	return cellreport.NewActivation(Tenure{Position: member.Position, Incarnation: member.Incarnation}, member.GetStateSequence())
}

// IsOriginalFounder reports whether member, which is active, has been so since the network was created.
func IsOriginalFounder(member identity.Summary) bool {
	return member.Incarnation == 0 && member.GetStateSequence() == 0
}

// ComputeSearchRadius returns the rank in nearest, the members in ascending order of their distance from a key, from which on no disk
// has a saved record that the asker lacks. The result exceeds their number if there is no such rank, and is at most maxRadius.
//
// A member behind quorum.GroupSize active ones was in the group only before one of those became active. That rules out a founder
// that has always been active, and the asker has the records from before each activation for which isCovered is true.
func ComputeSearchRadius(nearest iter.Seq[*identity.Member], isCovered func(activation Tenure) bool, maxRadius int) int {
	radius, coveredCount := 1, 0
	for member := range nearest {
		if member.GetState() == identity.StateActive && (IsOriginalFounder(member.Summarize()) || isCovered(GetActivation(member.Summarize()))) {
			coveredCount++
		}
		if coveredCount == quorum.GroupSize || radius == maxRadius {
			break
		}
		radius++
	}
	return radius
}

// LimitSearchRadius returns the rank in nearest of the FallbackSearchRadius-th active member that has founded a recovered network or
// precedes an accepted loss, and true. It returns radius and false if that is lower. Later members do not count: they can have displaced
// the holder of a later record before it has published its extent.
func LimitSearchRadius(nearest iter.Seq[*identity.Member], precedesLoss func(Tenure) bool, radius int) (limit int, isLimited bool) {
	rank, precedingCount := 0, 0
	for member := range nearest {
		if rank++; rank > radius {
			break
		}
		isRecoveredFounder := member.Incarnation != 0 && member.GetRelativeIncarnation() == 0
		if member.GetState() == identity.StateActive && (isRecoveredFounder || precedesLoss(Tenure{Position: member.Position(), Incarnation: member.Incarnation})) {
			precedingCount++
		}
		if precedingCount == FallbackSearchRadius {
			return rank, true
		}
	}
	return radius, false
}
