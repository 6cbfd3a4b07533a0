package prune

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestBlockedCellsWaitInOneRequestPerMember(t *testing.T) {
	const duration = 2 * time.Minute
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 32)
	n.addCellSurplus(100)
	pruner, blockers := n.nodes[quorum.GroupSize], n.nodes[:2]
	for _, node := range blockers {
		node.Membership.ReportLostRecords(record.RangeSet{record.FullRange})
	}
	pruner.Start()
	n.scheduler.RunFor(5 * time.Second)
	before := pruner.Client.GetCallCounts()
	n.scheduler.RunFor(duration)
	after := pruner.Client.GetCallCounts()
	queryCount, awaitCount := after["query_prover"]-before["query_prover"], after["await_prover"]-before["await_prover"]
	if maxAwaitCount := int64(len(blockers)) * int64(duration/pruner.getAwaitTimeout()); queryCount > 0 || awaitCount > maxAwaitCount {
		t.Errorf("the pruner sent %d queries and %d other requests, expected 0 and at most %d", queryCount, awaitCount, maxAwaitCount)
	}
	blockers[0].finishCatchUp()
	n.scheduler.RunFor(5 * roundTrip)
	if n.countReads() == 0 {
		t.Errorf("no audit has started %v after a sixth member became available", 5*roundTrip)
	}
	n.waitForSurplus(0, 10*time.Second)
}

func TestInvalidAwaitRequestIsRefused(t *testing.T) {
	for name, cells := range map[string][]wire.AwaitedCell{
		"no cell": nil, "too many cells": make([]wire.AwaitedCell, wire.MaxAwaitedCellCount+1),
		"reversed range": {{Range: record.Range{First: record.Key{1}}}},
	} {
		if status := wire.Status(new(Service).HandleAwaitProver(nil, &wire.AwaitProver{Cells: cells}).Kind); status != wire.StatusMalformed {
			t.Errorf("%s: status = %v, expected %v", name, status, wire.StatusMalformed)
		}
	}
}

func TestSlowSmallAuditSendsNoQuery(t *testing.T) {
	n, queryCount := startNetworkWithRoundTrip(t, 1, quorum.GroupSize+1, 1, time.Millisecond), 0
	for _, node := range n.nodes {
		node.intercept = func(request transport.Message) (transport.Message, bool) {
			switch wire.Method(request.Kind) {
			case wire.MethodChallenge:
				sched.Sleep(node.Runtime, 2*time.Second)
			case wire.MethodQueryProver:
				if !listItems[wire.QueryProver](request, wire.MethodQueryProver)[0].Cancel {
					queryCount++
				}
			}
			return transport.Message{}, false
		}
	}
	n.pruneSmallCells(1)
	if queryCount > 0 {
		t.Errorf("the audit sent %d queries, expected 0", queryCount)
	}
}

func TestProverDropsAnExpiredChallenge(t *testing.T) {
	const recordCount, timeout = 20, 100 * time.Millisecond
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(recordCount)
	prover, pruner := n.nodes[0], n.nodes[quorum.GroupSize]
	localState := pruner.Membership.GetLocalState()
	keys, _ := record.TakeBatch(pruner.Store.AppendEntries(nil, record.FullRange, recordCount), maxChallengeBytes)
	challenges := []wire.Challenge{{Group: localState.Ring.FindGroup(keys[0]).ComputeID(), Keys: keys, Timeout: timeout}}
	var status wire.Status
	prover.process.Go(func() { status = wire.Status(prover.HandleChallenges(localState.Self, challenges)[0].Kind) })
	n.scheduler.RunFor(time.Minute)
	if status != wire.StatusBusy || n.countReads() > recordCount/4 {
		t.Errorf("status = %v after %d reads, expected %v after at most %d", status, n.countReads(), wire.StatusBusy, recordCount/4)
	}
}

func TestAuditStartsOnlyIfItsSyncsFitTheProofLifetime(t *testing.T) {
	for name, testCase := range map[string]struct {
		prunerLatency, proverLatency  time.Duration
		expectsQuery, expectsDeletion bool
	}{
		"pruner alone is too slow":   {time.Minute, 0, false, false},
		"both together are too slow": {30 * time.Second, 30 * time.Second, true, false},
		"provers alone are too slow": {0, time.Minute, true, false},
		"both are slow, but fit":     {25 * time.Second, 25 * time.Second, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetworkWithRoundTrip(t, 1, quorum.GroupSize+1, 1, time.Millisecond)
			n.addCellSurplus(1)
			for _, node := range n.nodes {
				node.disk.syncLatency = testCase.proverLatency
			}
			n.nodes[quorum.GroupSize].disk.syncLatency = testCase.prunerLatency
			n.startPruning()
			n.scheduler.RunFor(5 * time.Minute)
			if queryCount := n.countCalls("query_prover"); (queryCount > 0) != testCase.expectsQuery || queryCount > 10*quorum.GroupSize {
				t.Errorf("the pruner sent %d queries, expected any = %t, and at most 10 surveys", queryCount, testCase.expectsQuery)
			}
			hasProofs := slices.ContainsFunc(n.nodes, func(node *testNode) bool { return node.provedBytes.Load() > 0 })
			if isDeleted := n.countSurplus() == 0; isDeleted != testCase.expectsDeletion || hasProofs != isDeleted {
				t.Errorf("isDeleted = %t and hasProofs = %t, expected %t for both", isDeleted, hasProofs, testCase.expectsDeletion)
			}
			for _, node := range n.nodes {
				node.disk.syncLatency = 0
			}
			n.waitForSurplus(0, 2*time.Minute)
		})
	}
}

func TestQueuedChallengeIsNotPolled(t *testing.T) {
	const queueTime = 15 * time.Second
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(5)
	for _, node := range n.nodes[:quorum.GroupSize] {
		node.process.Go(func() { // Each member reads at the assumed speed for queueTime.
			job := node.queue.enqueueLocal(readRequest{byteCount: int(assumedBytesPerSecond * queueTime.Seconds())})
			node.queue.run(job, func(addProgress func(int) bool) {
				for range queueTime / time.Millisecond / 10 {
					sched.Sleep(node.Runtime, 10*time.Millisecond)
					addProgress(assumedBytesPerSecond / 100)
				}
			})
		})
	}
	n.scheduler.RunFor(time.Second)
	n.startPruning()
	n.waitForSurplus(0, queueTime+time.Second)
	// After the survey, a challenged member gets a first and a held query. The spare is asked once its queue may be empty.
	if count, limit := n.countCalls("query_prover"), int64(quorum.GroupSize+2*quorum.Proof+2); count > limit {
		t.Errorf("the audit sent %d queries, expected at most %d", count, limit)
	}
}

func TestSurveyIsRepeatedOnceLongQueuesHaveEmptied(t *testing.T) {
	const estimatedTime, actualTime = time.Minute, time.Second
	for name, busyIndexes := range map[string][]int{"two members": {0, 1}, "pruner": {quorum.GroupSize}} {
		t.Run(name, func(t *testing.T) {
			n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
			n.addCellSurplus(5)
			for _, index := range busyIndexes {
				node := n.nodes[index]
				node.process.Go(func() {
					job := node.queue.enqueueLocal(readRequest{byteCount: int(assumedBytesPerSecond * estimatedTime.Seconds())})
					node.queue.run(job, func(func(int) bool) { sched.Sleep(node.Runtime, actualTime) })
				})
			}
			n.startPruning()
			n.waitForSurplus(0, actualTime+time.Second)
			// One held query separates two surveys. The round then sends as many as in TestQueuedChallengeIsNotPolled.
			if count, limit := n.countCalls("query_prover"), int64(2*quorum.GroupSize+1+2*quorum.Proof+2); count > limit {
				t.Errorf("the pruner sent %d queries, expected at most %d", count, limit)
			}
		})
	}
}
