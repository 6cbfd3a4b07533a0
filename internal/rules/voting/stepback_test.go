package voting

import (
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// newStepBackCell has a member at position 2i+1 for each letter of states, of which the last is the successor:
// v is caught up, j is also joining, f is also fetching the cell, p is catching up but has compared the cell, c has not, and - is silent.
func newStepBackCell(ringIndex int, bytes int64, mayVote bool, states string) StepBackCell {
	cell := StepBackCell{RingIndex: ringIndex, Bytes: bytes, MayVote: mayVote}
	for index, state := range states {
		if isSuccessor := index == len(states)-1; state != '-' {
			cell.Members = append(cell.Members, StepBackMember{
				Position: placement.Position{byte(2*index + 1)}, IsActive: state != 'j', IsSuccessor: isSuccessor,
				IsCaughtUp: strings.ContainsRune("vjf", state), MayVote: state != 'c' && !isSuccessor, HasHistory: state != 'f' && !isSuccessor,
			})
		}
	}
	return cell
}

func TestMayStepBack(t *testing.T) {
	const lowest, highest = 0, 100
	newLackingCell := func(bytes int64, states string) StepBackCell { return newStepBackCell(0, bytes, false, states) }
	newVotingCell := func(bytes int64, states string) StepBackCell { return newStepBackCell(0, bytes, true, states) }
	otherGroup := newVotingCell(0, "-------vvvvvvv")
	for _, test := range []struct {
		name     string
		self     byte
		cells    []StepBackCell
		expected bool
	}{
		{"most bytes gain a voter", highest, []StepBackCell{newLackingCell(2, "vvvvvvv"), newVotingCell(1, "vvvvvvv")}, true},
		{"a gain of bytes leaves 5 replicas", highest, []StepBackCell{newLackingCell(2, "vvvvvvv"), newVotingCell(1, "fvvvvvv")}, true},
		{"a gain of bytes leaves 4 replicas", highest, []StepBackCell{newLackingCell(2, "vvvvvvv"), newVotingCell(1, "ffvvvvv")}, false},
		{"a member that is catching up is no replica", lowest, []StepBackCell{newLackingCell(2, "vvvvvvv"), newVotingCell(1, "cfvvvvv")}, false},
		{"only a cell that the node lacks has 4 replicas", highest, []StepBackCell{newLackingCell(2, "ffvvvvv"), newVotingCell(1, "vvvvvvv")}, true},
		{"a gain of a quorum leaves 4 replicas", lowest, []StepBackCell{newLackingCell(2, "c-ffvvv"), newVotingCell(1, "ffvvvvv")}, true},
		{"a gain of a fourth voter leaves 4 replicas", lowest, []StepBackCell{newLackingCell(2, "cccffvv"), newVotingCell(1, "ffvvvvv")}, true},
		{"the node votes in most bytes", lowest, []StepBackCell{newLackingCell(1, "vvvvvvv"), newVotingCell(2, "vvvvvvv")}, false},
		{"the successor is catching up", lowest, []StepBackCell{newLackingCell(1, "vvvvvvc")}, false},
		{"a cell gains a quorum", lowest, []StepBackCell{newLackingCell(1, "ccvvvvv"), newVotingCell(2, "vvvvvvv")}, true},
		{"a quorum needs 2 steps back", lowest, []StepBackCell{newLackingCell(1, "cccvvvv"), newVotingCell(2, "vvvvvvv")}, true},
		{"a cell without a quorum gains no voter", lowest, []StepBackCell{newLackingCell(1, "cccvvvc"), newVotingCell(2, "vvvvvvv")}, false},
		{"2 cells gain a fourth voter and one loses a quorum", lowest, []StepBackCell{newLackingCell(1, "cccvvvv"), newLackingCell(1, "cccvvvv"), newVotingCell(1, "ccvvvvc")}, false},
		{"one gains and one loses a quorum", lowest, []StepBackCell{newLackingCell(2, "ccvvvvv"), newVotingCell(1, "ccvvvvc")}, false},
		{"the quorum depends on higher members", lowest, []StepBackCell{newLackingCell(2, "ppvvvvv"), newVotingCell(1, "ppvvvv-c"), otherGroup}, true},
		{"the quorum depends on lower members", highest, []StepBackCell{newLackingCell(2, "ppvvvvv"), newVotingCell(1, "ppvvvv-c"), otherGroup}, false},
		{"the minimum depends on a higher member", lowest, []StepBackCell{newLackingCell(1, "cvvvvvv")}, true},
		{"the minimum depends on a lower member", highest, []StepBackCell{newLackingCell(1, "cvvvvvv")}, false},
		{"the minimum depends on a silent member", lowest, []StepBackCell{newLackingCell(1, "-vvvvvv")}, false},
		{"the minimum depends on a joining member", lowest, []StepBackCell{newLackingCell(1, "jvvvvvv")}, false},
		{"another ring lacks the minimum", highest, []StepBackCell{newLackingCell(1, "vvvvvvv"), newStepBackCell(1, 1, false, "-vvvvvv")}, false},
	} {
		if actual := MayStepBack(placement.Position{test.self}, test.cells); actual != test.expected {
			t.Errorf("%s: MayStepBack = %t, expected %t", test.name, actual, test.expected)
		}
	}
}
