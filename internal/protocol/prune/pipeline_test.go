package prune

import (
	"cmp"
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

var (
	returnScale = flag.Int("return.scale", 1, "multiple of 8 GB that TestReturn releases")
	returnSeed  = flag.Uint64("return.seed", 1, "seed of TestReturn")
)

// TestReturn prunes the surplus of a node that is in every group. Its times are virtual.
func TestReturn(t *testing.T) {
	for _, testCase := range []struct {
		name                 string
		nodeCount, ringCount int
		isImpaired           bool
	}{
		{"1 ring", 20, 1, false},
		{"32 rings", 80, 32, false},
		{"32 rings with a paused and a slow node", 80, 32, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			if t.Parallel(); testing.Short() && testCase.ringCount > 1 {
				t.Skip("needs 80 nodes")
			}
			n := startTestNetwork(t, *returnSeed, testCase.nodeCount, testCase.ringCount)
			n.addReturnSurplus(*returnScale * 8e9)
			n.startPruning()
			var paused, slow *testNode
			if testCase.isImpaired {
				paused = n.findBusiestNeighbor(nil)
				slow = n.findBusiestNeighbor(paused)
				paused.process.Pause()
				paused.disk.bytesPerSecond, slow.disk.bytesPerSecond = 1, diskBytesPerSecond/5
			}
			bound := n.computeLowerBound(paused)
			maps.DeleteFunc(n.surplus, func(_ record.Key, pruner *testNode) bool { return pruner == paused })
			elapsed := n.waitForSurplus(0, bound*5/4)
			var busiestSeconds float64
			var auditCount, failedCount int64
			for _, node := range n.nodes {
				busiestSeconds = max(busiestSeconds, float64(node.disk.readCount)*modeledRecordSize/node.disk.bytesPerSecond)
				auditCount, failedCount = auditCount+node.auditCount.Load(), failedCount+node.failedAuditCount.Load()
			}
			readsPerRecord := float64(n.countReads()) / float64(*returnScale*8e9/modeledRecordSize)
			t.Logf("%v; lower bound %.1f s; busiest disk %.1f s; returner %.1f s; %.2f reads per record; %d audits, %d failed; %d queries",
				elapsed, bound.Seconds(), busiestSeconds, float64(n.nodes[0].disk.readCount)*modeledRecordSize/diskBytesPerSecond, readsPerRecord, auditCount, failedCount, n.countCalls("query_prover"))
			if readsPerRecord > 7.2 {
				t.Errorf("%.2f reads per record, expected at most 7.2", readsPerRecord)
			}
		})
	}
}

// findBusiestNeighbor returns the node, other than the first, with most of the surplus in groups without avoided and least in those with it.
func (n *testNetwork) findBusiestNeighbor(avoided *testNode) *testNode {
	scores := map[*testNode]int{}
	for key := range n.surplus {
		group, weight := n.listHolders(key)[:quorum.GroupSize], 1
		if slices.Contains(group, avoided) {
			weight = -1
		}
		for _, member := range group {
			scores[member] += weight
		}
	}
	return slices.MaxFunc(n.nodes[1:], func(a, b *testNode) int { return scores[a] - scores[b] })
}

// computeLowerBound returns a time that no choice of provers can beat. Of any set of nodes, only one can be left out of each audit.
func (n *testNetwork) computeLowerBound(paused *testNode) (bound time.Duration) {
	var audits [][]*testNode
	loads := map[*testNode]float64{}
	for key, pruner := range n.surplus {
		if pruner != paused {
			audits = append(audits, n.listHolders(key))
			for _, holder := range audits[len(audits)-1] {
				loads[holder] += 1 / holder.disk.bytesPerSecond
			}
		}
	}
	readCount, bytesPerSecond, hasLeftOut := 0, 0.0, make([]bool, len(audits))
	for _, node := range slices.SortedStableFunc(slices.Values(n.nodes), func(a, b *testNode) int { return cmp.Compare(loads[b], loads[a]) }) {
		for index, holders := range audits {
			if rank := slices.Index(holders, node); rank == quorum.GroupSize || rank >= 0 && hasLeftOut[index] {
				readCount++
			} else if rank >= 0 {
				hasLeftOut[index] = true
			}
		}
		bytesPerSecond += node.disk.bytesPerSecond
		bound = max(bound, computeReadTime(readCount*modeledRecordSize, uint64(bytesPerSecond)))
	}
	return bound
}

// fillQuota leaves no room for a record, and returns the function that undoes that.
func (n *testNode) fillQuota() (release func()) {
	byteCount := n.Account.GetAvailableBytes(quota.PriorityRepair)
	n.Account.Release(-byteCount)
	return func() { n.Account.Release(byteCount) }
}

func TestBlockedSurplusIsNotReadAgain(t *testing.T) {
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(20)
	n.addCellSurplus(20, n.nodes[:2]...)
	n.nodes[0].fillQuota()
	release, pruner, inventoryCount := n.nodes[1].fillQuota(), n.nodes[quorum.GroupSize], 0
	n.startPruning()
	n.waitForSurplus(20, 5*time.Second)
	n.scheduler.RunFor(time.Minute)

	n.nodes[2].intercept = func(request transport.Message) (transport.Message, bool) {
		for _, query := range listItems[wire.QueryProver](request, wire.MethodQueryProver) {
			inventoryCount += min(len(query.Keys), 1)
		}
		return transport.Message{}, false
	}
	n.scheduler.RunFor(10 * time.Minute)
	if limit := 40 * len(n.nodes); n.countReads() > limit || inventoryCount > 3 || pruner.pushedBytes.Load() > 0 {
		t.Errorf("%d reads, %d inventories and %d pushed bytes, expected at most %d, 3 and 0", n.countReads(), inventoryCount, pruner.pushedBytes.Load(), limit)
	}
	var status api.Status
	if pruner.AddStatus(&status); len(status.BlockedCells) != 1 || len(status.BlockedCells[0].Members) != 2 || !strings.Contains(status.BlockedCells[0].Members[0].Reason, "full") {
		t.Errorf("BlockedCells = %+v, expected one with 2 full members", status.BlockedCells)
	}
	release()
	n.waitForSurplus(0, 45*time.Second)
}

func TestAuditDoesNotWaitForOneMember(t *testing.T) {
	ignoreMethod := func(node *testNode, method wire.Method, status *wire.ProverStatus) {
		node.intercept = func(request transport.Message) (transport.Message, bool) {
			if wire.Method(request.Kind) == method {
				sched.Sleep(node.Runtime, time.Hour)
			}
			queryCount := len(listItems[wire.QueryProver](request, wire.MethodQueryProver))
			if status == nil || queryCount == 0 {
				return transport.Message{}, false
			}
			return wire.JoinReplies(slices.Repeat([]transport.Message{wire.Encode(wire.StatusOK, status)}, queryCount)...), true
		}
	}
	for name, impair := range map[string]func(*testNetwork, *testNode){
		"hung disk":           func(_ *testNetwork, node *testNode) { node.disk.bytesPerSecond = 1 },
		"no reply to queries": func(_ *testNetwork, node *testNode) { ignoreMethod(node, wire.MethodQueryProver, nil) },
		"false estimates": func(_ *testNetwork, node *testNode) {
			ignoreMethod(node, wire.MethodChallenge, &wire.ProverStatus{HasChallenge: true, Delay: -time.Hour, BytesPerSecond: 1 << 63})
		},
		"no reply to pushes": func(n *testNetwork, node *testNode) {
			n.addCellSurplus(2, n.nodes[:2]...)
			ignoreMethod(node, wire.MethodPush, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
			n.addCellSurplus(5)
			impair(n, n.nodes[0])
			n.startPruning()
			t.Log(n.waitForSurplus(0, minPushProgressTimeout))
		})
	}
}

func TestTwoUnavailableMembersCostNoRead(t *testing.T) {
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(5)
	for _, node := range n.nodes[:2] {
		node.Membership.ReportLostRecords(record.RangeSet{record.FullRange})
	}
	n.startPruning()
	if n.scheduler.RunFor(time.Minute); n.countReads() > 0 || n.nodes[0].refusalCount == 0 {
		t.Errorf("%d records were read and refusalCount = %d, expected 0 and more than 0", n.countReads(), n.nodes[0].refusalCount)
	}
	n.nodes[0].finishCatchUp()
	n.waitForSurplus(0, 20*time.Second)
}

func TestBatchesFitTheProofLifetimeOnSlowDisks(t *testing.T) {
	const recordCount, bytesPerSecond = 200, 2e6
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(recordCount)
	for _, node := range n.nodes[:2] {
		node.disk.bytesPerSecond = bytesPerSecond
	}
	n.startPruning()
	t.Log(n.waitForSurplus(0, computeReadTime(recordCount*modeledRecordSize, bytesPerSecond)+2*time.Minute))
}
