package prune

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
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
				if !requireValue(wire.Decode[wire.QueryProver](request)).Cancel {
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
	standing := pruner.Membership.GetStanding()
	keys, _ := record.TakeBatch(pruner.Store.AppendEntries(nil, record.FullRange, recordCount), maxChallengeBytes)
	request := &wire.Challenge{Group: standing.Ring.FindGroup(keys[0]).ComputeID(), Keys: keys, Timeout: timeout}
	var status wire.Status
	prover.process.Go(func() { status = wire.Status(prover.HandleChallenge(standing.Self, request).Kind) })
	n.scheduler.RunFor(time.Minute)
	if status != wire.StatusBusy || n.countReads() > recordCount/4 {
		t.Errorf("status = %v after %d reads, expected %v after at most %d", status, n.countReads(), wire.StatusBusy, recordCount/4)
	}
}

func TestSlowLogSpacesAllAudits(t *testing.T) {
	const proofLifetime = 2 * time.Second
	scheduler := simsched.New(1)
	defer scheduler.Close()
	runtime, breaker := scheduler.NewProcess("pruner"), newSlowLogBreaker(proofLifetime)
	for _, expected := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 8 * time.Second, 8 * time.Second} {
		breaker.countAttempt(runtime.Now())
		for range 3 {
			breaker.applyResult(runtime, auditResult{isLogTooSlow: true})
		}
		if delay := breaker.getDelay(runtime.Now()); delay < expected*3/4 || delay > expected*5/4 {
			t.Errorf("delay = %v, expected about %v", delay, expected)
		}
	}
	breaker.applyResult(runtime, auditResult{deletedCount: 1})
	breaker.countAttempt(runtime.Now())
	if delay := breaker.getDelay(runtime.Now()); delay > 0 {
		t.Errorf("delay = %v after a deletion, expected none", delay)
	}
}
