package operator

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestBlockedNodeNamesMembersOrACause(t *testing.T) {
	blockers := []placement.Position{{0xab}}
	for expected, node := range map[string]api.NodeSummary{
		"; 32 cells lack proofs from ab0000000000":       {BlockedCellCount: 32, BlockedBy: blockers},
		"; 32 cells are blocked: a\\nb":                  {BlockedCellCount: 32, UnattributedCellCount: 32, UnattributedReason: "a\nb"},
		"; 32 cells are blocked: see that node's status": {BlockedCellCount: 32}, // 216cdb68 reports no reason.
		"; 1 cell lacks proofs from ab0000000000; 31 cells are blocked: damage": {
			BlockedCellCount: 32, BlockedBy: blockers, UnattributedCellCount: 31, UnattributedReason: "damage",
		},
	} {
		if actual := describeBlockedNode(node); actual != expected {
			t.Errorf("describeBlockedNode(%+v) = %q, expected %q", node, actual, expected)
		}
	}
}
