package membership

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func TestCellIsUnconfirmedUntilTheFifthReply(t *testing.T) {
	cell := placement.Cell{Range: record.FullRange, Group: placement.SpreadPositions(quorum.GroupSize)}
	round := confirmationRound{oldCells: []placement.Cell{cell}, replies: map[placement.Position]*wire.Gossip{}}
	round.localState = &LocalState{View: &View{}}
	for _, position := range cell.Group {
		round.replies[position] = &wire.Gossip{}
		if actual, expected := len(round.listUnawareKeys()) > 0, len(round.replies) < quorum.Write; actual != expected {
			t.Errorf("after %d replies the cell is unconfirmed: %t, expected %t", len(round.replies), actual, expected)
		}
	}
}
