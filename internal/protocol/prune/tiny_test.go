package prune

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

const tinyRecordSize = 100_000

// startTinyNetwork returns a group and its pruner on distant links, with recordCount surplus records of tinyRecordSize.
func startTinyNetwork(t *testing.T, ringCount, recordCount int) (n *testNetwork, pruner *testNode) {
	n = startTestNetwork(t, 1, quorum.GroupSize+1, ringCount)
	for _, node := range n.nodes {
		node.disk.recordSize, node.sizeMultiplier = tinyRecordSize, tinyRecordSize/8
	}
	n.addCellSurplus(recordCount)
	return n, n.nodes[quorum.GroupSize]
}

func (n *testNetwork) delayChallenges(delay time.Duration) {
	for _, node := range n.nodes {
		node.intercept = func(request transport.Message) (transport.Message, bool) {
			if wire.Method(request.Kind) == wire.MethodChallenge {
				sched.Sleep(node.Runtime, delay)
			}
			return transport.Message{}, false
		}
	}
}

func TestTinyAuditCostsOnlyItsChallenges(t *testing.T) {
	n, pruner := startTinyNetwork(t, 1, 4)
	n.delayChallenges(2 * time.Second)
	pruner.Start()
	n.waitForSurplus(0, 3*time.Second)
	if challengeCount, queryCount := n.countCalls("challenge"), n.countCalls("query_prover"); challengeCount != quorum.Proof || queryCount != 0 {
		t.Errorf("the audit sent %d challenges and %d queries, expected %d and 0", challengeCount, queryCount, quorum.Proof)
	}
}

func TestPausedProverFailsNoTinyAudit(t *testing.T) {
	for index := range quorum.GroupSize {
		n, pruner := startTinyNetwork(t, 1, 4)
		n.nodes[index].process.Pause()
		pruner.Start()
		n.waitForSurplus(0, time.Second)
		if failedCount := pruner.failedAuditCount.Load(); failedCount != 0 || n.countReads() != 4*quorum.GroupSize {
			t.Errorf("with member %d paused, %d audits failed after %d reads, expected 0 and %d", index, failedCount, n.countReads(), 4*quorum.GroupSize)
		}
	}
}

func TestBusyProverIsChallengedAgain(t *testing.T) {
	n, pruner := startTinyNetwork(t, 1, 4)
	n.nodes[0].process.Pause()
	busyUntil := n.scheduler.Now() + time.Second
	n.nodes[1].intercept = func(request transport.Message) (transport.Message, bool) {
		return wire.StatusBusy.NewReply(), wire.Method(request.Kind) == wire.MethodChallenge && n.scheduler.Now() < busyUntil
	}
	pruner.Start()
	n.waitForSurplus(0, 3*time.Second)
	if failedCount := pruner.failedAuditCount.Load(); failedCount != 0 || n.countReads() != 4*quorum.GroupSize {
		t.Errorf("%d audits failed after %d reads, expected 0 and %d", failedCount, n.countReads(), 4*quorum.GroupSize)
	}
}

func TestRefusedCellWaitsForShortQueues(t *testing.T) {
	n, pruner := startTinyNetwork(t, 1, 4)
	blockingJobs := map[*testNode]*readJob{}
	for _, node := range n.nodes[:quorum.GroupSize] { // A queue's estimate grows while its first job makes no progress.
		blockingJobs[node] = node.queue.enqueueLocal(readRequest{})
	}
	n.scheduler.RunFor(pruner.Network.ProofLifetime())
	pruner.Start()
	if n.scheduler.RunFor(5 * pruner.Network.ProofLifetime()); pruner.auditCount.Load() != 1 {
		t.Errorf("%d audits ran while every queue was too long, expected 1", pruner.auditCount.Load())
	}
	for node, job := range blockingJobs {
		node.process.Go(func() { node.queue.run(job, nil) })
	}
	n.waitForSurplus(0, pruner.Network.ProofLifetime())
}

func TestBlockedCellNamesOnlyItsPresentBlockers(t *testing.T) {
	n, pruner := startTinyNetwork(t, 1, 4)
	recovered, catchingUp, paused := n.nodes[0], n.nodes[1], n.nodes[2]
	catchingUp.Membership.ReportLostRecords(record.RangeSet{record.FullRange})
	for _, node := range n.nodes[:3] {
		node.process.Pause()
	}
	pruner.Start()
	n.scheduler.RunFor(2 * pruner.getBatchTime())
	recovered.process.Resume()
	catchingUp.process.Resume()
	n.scheduler.RunFor(2 * pruner.getAwaitTimeout())
	var status api.Status
	expected := []api.BlockingMember{{Position: catchingUp.position, Reason: reasonNotReady}, {Position: paused.position, Reason: wire.StatusNoReply.String()}}
	if pruner.AddStatus(&status); len(status.BlockedCells) != 1 || !slices.Equal(status.BlockedCells[0].Members, expected) {
		t.Errorf("BlockedCells = %+v, expected one with the members %+v", status.BlockedCells, expected)
	}
}

func TestTinyCellIsPrunedOnceASixthProverIsReady(t *testing.T) {
	for name, testCase := range map[string]struct{ block, unblock func(*testNode) }{
		"paused":      {func(node *testNode) { node.process.Pause() }, func(node *testNode) { node.process.Resume() }},
		"catching up": {func(node *testNode) { node.Membership.ReportLostRecords(record.RangeSet{record.FullRange}) }, (*testNode).finishCatchUp},
	} {
		t.Run(name, func(t *testing.T) {
			n, pruner := startTinyNetwork(t, 1, 4)
			testCase.block(n.nodes[0])
			testCase.block(n.nodes[1])
			pruner.Start()
			n.scheduler.RunFor(2 * pruner.getBatchTime())
			if len(pruner.blockedCells) != 1 || len(pruner.blockedCells[0].Members) != 2 {
				t.Fatalf("blockedCells = %+v, expected one with 2 members", pruner.blockedCells)
			}
			n.scheduler.RunFor(10 * time.Second)
			pruner.process.Go(func() { pruner.Client.Scheduler.ChargeRetries(1000) })
			testCase.unblock(n.nodes[0])
			// The member's reply takes half a round trip, and the survey and the challenge one each.
			n.waitForSurplus(0, 3*roundTrip)
		})
	}
}

func (n *testNetwork) computeGroupWithout(key record.Key, leaver *testNode) placement.GroupID {
	var group placement.Group
	for _, holder := range n.listHolders(key) {
		if holder != leaver {
			group = append(group, holder.position)
		}
	}
	slices.SortFunc(group, placement.Position.Compare)
	return group.ComputeID()
}

func (n *testNode) startLeave() {
	n.process.Go(func() {
		requireValue(0, n.Membership.ApplyEvent(n.Membership.GetLocalState().Self, lifecycle.EventLeave))
	})
}

func TestAwaitedProverFetchesAMissedChange(t *testing.T) {
	n, pruner := startTinyNetwork(t, 1, 1)
	prover, leaver, key := n.nodes[0], n.nodes[1], pruner.Store.AppendEntries(nil, record.FullRange, 1)[0].Key
	request := &wire.AwaitProver{Cells: []wire.AwaitedCell{{Group: n.computeGroupWithout(key, leaver), Range: record.Span(key)}}}
	prover.intercept = func(transport.Message) (transport.Message, bool) { return wire.StatusBusy.NewReply(), true }
	leaver.startLeave()
	n.scheduler.RunFor(time.Second)
	if _, isSameGroup := prover.Membership.GetLocalState().MatchGroup(record.Span(key), request.Cells[0].Group); isSameGroup {
		t.Fatal("the prover has learned of the leave, expected it to miss the gossip")
	}
	readyCount, previousCount := 0, prover.Client.GetCallCounts()["compare_members"]
	for _, sender := range n.nodes[2:] {
		prover.process.Go(func() {
			reply := prover.HandleAwaitProver(sender.Membership.GetLocalState().Self, request)
			readyCount += requireValue(wire.Decode[wire.AwaitProverReply](reply)).Ready.Count()
		})
	}
	n.scheduler.RunFor(prover.getMaxViewDelay() + 4*roundTrip)
	if exchangeCount := prover.Client.GetCallCounts()["compare_members"] - previousCount; readyCount != len(n.nodes[2:]) || exchangeCount != 1 {
		t.Errorf("%d waits have ended after %d exchanges, expected %d and 1", readyCount, exchangeCount, len(n.nodes[2:]))
	}
}

func TestChallengeWaitsForTheProversView(t *testing.T) {
	for _, hasLeave := range []bool{true, false} {
		n, pruner := startTinyNetwork(t, 1, 1)
		prover, leaver, self := n.nodes[0], n.nodes[1], pruner.Membership.GetLocalState().Self
		keys, _ := record.TakeBatch(pruner.Store.AppendEntries(nil, record.FullRange, 1), maxChallengeBytes)
		challenges, status := []wire.Challenge{{Group: n.computeGroupWithout(keys[0], leaver), Keys: keys, IsUnsurveyed: true}}, wire.StatusNoReply
		prover.process.Go(func() { status = wire.Status(prover.HandleChallenges(self, challenges)[0].Kind) })
		n.scheduler.RunFor(roundTrip)
		expectedStatus := wire.StatusViewMismatch
		if hasLeave {
			expectedStatus = wire.StatusOK
			leaver.startLeave()
		}
		if n.scheduler.RunFor(2 * prover.getMaxViewDelay()); status != expectedStatus {
			t.Errorf("with hasLeave = %t, status = %v, expected %v", hasLeave, status, expectedStatus)
		}
	}
}

func TestAuditsOfStarvedMembersDoNotExpire(t *testing.T) {
	const challengeTime = 200 * time.Millisecond
	n, pruner := startTinyNetwork(t, 64, 300)
	processor := sched.NewMutex(pruner.Runtime) // All members share it.
	for _, node := range n.nodes {
		node.intercept = func(request transport.Message) (transport.Message, bool) {
			for range listItems[wire.Challenge](request, wire.MethodChallenge) {
				processor.Lock()
				sched.Sleep(node.Runtime, challengeTime)
				processor.Unlock()
			}
			return transport.Message{}, false
		}
	}
	pruner.Start()
	elapsed := n.waitForSurplus(0, 20*time.Minute)
	if elapsed < pruner.Network.ProofLifetime() {
		t.Fatalf("the audits took %v, expected more than a proof lifetime", elapsed)
	}
	if failedCount := pruner.failedAuditCount.Load(); failedCount > 0 {
		t.Errorf("%d of %d audits failed in %v, expected 0", failedCount, pruner.auditCount.Load(), elapsed)
	}
}

func TestOverloadedPrunerDoesNotReplaceLateAudits(t *testing.T) {
	n, pruner := startTinyNetwork(t, 64, 300)
	pruner.Client.Scheduler.SetDelayMeter(starvedRuntime{pruner.Runtime})
	pruner.process.Go(func() {
		for {
			pruner.Client.Scheduler.Yield(qos.WorkQuery, 1)
			sched.Sleep(pruner.Runtime, 10*time.Millisecond)
		}
	})
	if n.scheduler.RunFor(time.Second); !pruner.Client.Scheduler.IsOverloaded() {
		t.Fatal("the pruner is not overloaded, expected scarce processors")
	}
	auditDuration := pruner.Network.ProofLifetime() * 3 / 4
	n.delayChallenges(auditDuration)
	pruner.Start()
	const roundCount = 4
	if n.scheduler.RunFor(roundCount*auditDuration + auditDuration/2); pruner.auditCount.Load() != roundCount*minWindowCount {
		t.Errorf("%d audits ended in %d times their duration, expected %d", pruner.auditCount.Load(), roundCount, roundCount*minWindowCount)
	}
}

func TestEntrantIsTheSpareProver(t *testing.T) {
	n, pruner := startTinyNetwork(t, 1, 0)
	view := pruner.Membership.GetLocalState().View
	group := view.Ring.FindGroup(record.Key{})
	for index := range group {
		surveyed := newSurvey(view, group)
		lateMembers{}.rankProvers(1, surveyed, group.ComputeID(), group[index:index+1])
		if last := slices.MaxFunc(surveyed.provers, func(a, b *prover) int { return a.rank - b.rank }); last != surveyed.provers[index] {
			n.Errorf("member %d has rank %d, expected the greatest, %d", index, surveyed.provers[index].rank, last.rank)
		}
	}
}
