package voting

import (
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// StepBackCell is a part of a node's range that has one group with the node, and one without it.
type StepBackCell struct {
	RingIndex int
	// Bytes is the size of the cell's records.
	Bytes int64
	// MayVote reports that the node votes in the cell.
	MayVote bool
	// Members has those members of the group without the node that have answered within a departure timeout, and agree on the current group.
	Members []StepBackMember
}

// StepBackMember is a member's answer about a StepBackCell.
type StepBackMember struct {
	Position placement.Position
	IsActive bool
	// IsSuccessor reports that the member would replace the node. It would vote at once if it IsCaughtUp, and otherwise after a copy.
	IsSuccessor bool
	IsCaughtUp  bool
	MayVote     bool
	// HasHistory is Report.HasHistory. A voter without it may still be copying the cell, and then loses its vote in a restart.
	HasHistory bool
}

// MayStepBack reports whether the active node at self, whose range is cells, would help its groups by a step back to joining.
// Each of its rings must keep quorum.GroupSize active members. More cells must gain a write quorum than lose one,
// or else none may lose one, and the cells that gain a voter must include one without a write quorum, which may need several steps back,
// or have records, and at least as many bytes as those in which the node votes. No write needs that last kind of gain,
// so it also requires that each cell in which the node votes keeps a write quorum of voters with history.
//
// A member that is caught up cannot step back within a departure timeout. Any other may be doing so now, and counts only if its position is above self.
// So of concurrent nodes, the one with the highest position has counted none of the others.
func MayStepBack(self placement.Position, cells []StepBackCell) bool {
	var gainedQuorumCount, lostQuorumCount, neededVoterCount, underreplicatedCount int
	var gainedVoterBytes, votingBytes float64 // The sizes come from peers, so an integer sum could overflow.
	activeByRing := map[int]map[placement.Position]bool{}
	for _, cell := range cells {
		if activeByRing[cell.RingIndex] == nil {
			activeByRing[cell.RingIndex] = map[placement.Position]bool{}
		}
		var voterCount, remainingVoterCount, gainedVoterCount, replicaCount int
		if cell.MayVote {
			voterCount++
			votingBytes += float64(cell.Bytes)
		}
		for _, member := range cell.Members {
			if member.MayVote {
				voterCount++
			}
			if !member.IsCaughtUp && member.Position.Compare(self) < 0 {
				continue
			}
			if member.IsActive {
				activeByRing[cell.RingIndex][member.Position] = true
			}
			isNewVoter := member.IsSuccessor && member.IsCaughtUp
			if member.MayVote || isNewVoter {
				remainingVoterCount++
			}
			if member.MayVote && member.HasHistory {
				replicaCount++
			}
			if isNewVoter && !cell.MayVote {
				gainedVoterCount++
				gainedVoterBytes += float64(cell.Bytes)
			}
		}
		if cell.MayVote && replicaCount < quorum.Write {
			underreplicatedCount++
		}
		if voterCount < quorum.Write {
			neededVoterCount += gainedVoterCount
		}
		if voterCount < quorum.Write && remainingVoterCount >= quorum.Write {
			gainedQuorumCount++
		} else if cell.MayVote && voterCount >= quorum.Write && remainingVoterCount < quorum.Write {
			lostQuorumCount++
		}
	}
	for _, active := range activeByRing {
		if len(active) < quorum.GroupSize {
			return false
		}
	}
	isByteGainSufficient := underreplicatedCount == 0 && gainedVoterBytes >= max(votingBytes, 1)
	return gainedQuorumCount > lostQuorumCount || lostQuorumCount == 0 && (neededVoterCount > 0 || isByteGainSufficient)
}
