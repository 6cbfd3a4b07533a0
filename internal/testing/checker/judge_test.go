package checker

import (
	"crypto/sha256"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func getTestTime(second float64) time.Time {
	return time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(second * float64(time.Second)))
}

func getTestInterval(start, end float64) Interval {
	return Interval{getTestTime(start), getTestTime(end)}
}

// testRun is a correct run of one record on 10 nodes. nodes is in order of distance from the key.
// The record is written at second 5; nodes[0] joins at 20; nodes[7] prunes at 40; the record is read at 60;
// nodes[1] restarts from 75 to 77; and the final inventories are taken at 100.
type testRun struct {
	*History
	logs  []PruneLog
	nodes []Hash
	key   Hash
}

func (r *testRun) getWrite() *Operation             { return &r.Operations[0] }
func (r *testRun) getRead() *Operation              { return &r.Operations[1] }
func (r *testRun) getAudit() *Audit                 { return &r.logs[0].Audits[0] }
func (r *testRun) getFinalDisk(rank int) *Inventory { return &r.Inventories[rank] }
func (r *testRun) getReturn() *Inventory            { return &r.Inventories[10] }

func (r *testRun) addFault(effect Effect, start, end float64, nodes ...Hash) {
	r.Faults = append(r.Faults, Fault{Interval: getTestInterval(start, end), Certain: getTestInterval(start, end), Effect: effect, Nodes: nodes})
}

func (r *testRun) stopCleanly(start, end float64, node Hash) {
	r.addFault(EffectStopped, start, end, node)
	r.Faults[len(r.Faults)-1].Kind = kindCleanRestart
}

// auditGroups makes nodes[8] the notary, and the deletion unverified.
func (r *testRun) auditGroups() *GroupAudit {
	r.GroupAudit = &GroupAudit{End: getTestTime(100), Nodes: r.nodes, Notaries: r.nodes[8:9], VerifiedCount: 1, Unverified: []Hash{r.getAudit().Nonce}}
	return r.GroupAudit
}

// failReadAfterJoins makes nodes[3:] the group that saved the record, and fails the read while downCount of them, 2 in the current group, are stopped.
func (r *testRun) failReadAfterJoins(downCount int) {
	r.Nodes[1].JoinedAt, r.Nodes[2].JoinedAt = r.Nodes[0].JoinedAt, r.Nodes[0].JoinedAt
	r.getWrite().Replicas = r.nodes[3:8]
	r.getRead().Status, r.getRead().Gateway = 503, r.nodes[3]
	r.addFault(EffectStopped, 59, 62, r.nodes[5:5+downCount]...)
}

// failReadAfterLosses saves the record after the join, destroys lostCount copies, and fails the read while 2 other holders are stopped.
func (r *testRun) failReadAfterLosses(lostCount int) {
	r.Operations = append(r.Operations, Operation{Interval: getTestInterval(42, 43), Method: "GET", Gateway: r.nodes[9], Key: r.key, Status: 200, BodyHash: r.key})
	r.getWrite().Interval, r.getRead().Status = getTestInterval(35, 36), 503
	r.addFault(EffectDataLost, 45, 46, r.nodes[:lostCount]...)
	r.addFault(EffectStopped, 44, 62, r.nodes[5:7]...)
}

// keepCorruptedCopy leaves the node at rank with a corrupted copy, and with more blocks than an empty store may have.
func (r *testRun) keepCorruptedCopy(rank int) {
	r.Faults = append(r.Faults, Fault{Interval: getTestInterval(90, 91), Effect: EffectDataLost, Nodes: r.nodes[rank : rank+1], Keys: []Hash{r.key}})
	r.getFinalDisk(rank).Keys, r.getFinalDisk(rank).Scan = nil, &DiskScan{AllocatedBytes: storeOverheadBytes + minRecordSize}
}

// loseFiles destroys the record under the running nodes[3] at second. The node lists it until it stops at second 50.
func (r *testRun) loseFiles(second float64) {
	r.addFault(EffectDataLost, second, second+1, r.nodes[3])
	r.addFault(EffectFilesLost, second, 50, r.nodes[3])
	r.Inventories = append(r.Inventories,
		Inventory{Interval: getTestInterval(45, 46), Node: r.nodes[3], Source: SourceGateway, Keys: []Hash{r.key}},
		Inventory{Interval: getTestInterval(50, 51), Node: r.nodes[3], Source: SourceDisk})
}

// evictLate destroys nodes[2] at second 44, so that its eviction is due at 74, and has it evicted at second. nodes[7] then has the record again.
func (r *testRun) evictLate(second float64) {
	r.Faults = append(r.Faults, Fault{Interval: Interval{getTestTime(44), endOfTime}, Effect: EffectDeparted, Nodes: r.nodes[2:3]})
	r.Evictions = []Eviction{{Interval: getTestInterval(second-1, second), Node: r.nodes[2]}}
	r.Samples = slices.DeleteFunc(r.Samples, func(sample Sample) bool { return sample.Node == r.nodes[2] && sample.Time.After(getTestTime(44)) })
	r.Settlement.Members = slices.Delete(slices.Clone(r.nodes), 2, 3)
	r.getFinalDisk(2).Final = false
	r.getFinalDisk(7).Keys, r.getFinalDisk(7).Scan.Keys = []Hash{r.key}, []Hash{r.key}
}

// returnSuccessor has the successor of nodes[2] return from a pause without the record.
func (r *testRun) returnSuccessor() {
	r.addFault(EffectPaused, 85, 88, r.nodes[7])
	r.Inventories = append(r.Inventories, Inventory{Interval: getTestInterval(89, 90), Node: r.nodes[7], Source: SourceReturn, ReturnedAt: getTestTime(88)})
}

func newTestRun() *testRun {
	data := newCorpus(1, false).generateRecord(0)
	r := &testRun{History: &History{Header: Header{Seed: 1, Hour: time.Minute}}, key: sha256.Sum256(data)}
	for index := range byte(10) {
		r.nodes = append(r.nodes, Hash{25 * index})
	}
	r.nodes = newSingleRing(r.nodes).findNearest(r.key, 10, nil)
	audit := Audit{
		Pruner: r.nodes[7], Group: slices.Clone(r.nodes[:7]), Keys: []Hash{r.key}, Digests: []Hash{computeDigest(Hash{}, data)},
		Proofs: map[Hash]bitmap{}, ChallengedAt: getTestTime(40), Deleted: bitmap{1}, DecidedAt: getTestTime(41),
	}
	for rank, position := range r.nodes {
		node, disk := Node{Position: position}, Inventory{Interval: getTestInterval(100, 101), Node: position, Source: SourceDisk, Final: true, Scan: &DiskScan{}}
		if rank == 0 {
			node.JoinedAt = getTestTime(20)
		}
		if rank < 6 {
			audit.Proofs[position] = bitmap{1}
		}
		if rank < 7 {
			disk.Keys, disk.Scan.Keys = []Hash{r.key}, []Hash{r.key}
		}
		r.Nodes, r.Inventories = append(r.Nodes, node), append(r.Inventories, disk)
		for second := range 100 {
			r.Samples = append(r.Samples, Sample{Time: getTestTime(float64(second)), Node: position, Voting: rank > 0 || second > 22})
		}
	}
	r.logs = []PruneLog{{Audits: []Audit{audit}}}
	r.Operations = []Operation{
		{Interval: getTestInterval(5, 6), Method: "PUT", Gateway: r.nodes[9], Key: r.key, Status: 201, Replicas: slices.Clone(r.nodes[1:6])},
		{Interval: getTestInterval(60, 61), Method: "GET", Gateway: r.nodes[9], Key: r.key, Status: 200, BodyHash: r.key},
	}
	r.addFault(EffectStopped, 75, 77, r.nodes[1])
	r.Inventories = append(r.Inventories,
		Inventory{Interval: getTestInterval(78, 79), Node: r.nodes[1], Source: SourceReturn, ReturnedAt: getTestTime(77), Keys: []Hash{r.key}},
		Inventory{Interval: getTestInterval(10, 11), Node: r.nodes[7], Source: SourceGateway, Keys: []Hash{r.key}})
	r.Settlement = &Settlement{Interval: getTestInterval(77, 100), Members: r.nodes}
	return r
}

func TestJudgeExercisesEveryPromise(t *testing.T) {
	run := newTestRun()
	for _, verdict := range Judge(run.History, run.logs, 0).Verdicts {
		if verdict.CheckCount == 0 {
			t.Errorf("%s has no checks", verdict.Promise)
		}
	}
}

func TestJudge(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		alter    func(*testRun)
		expected string // the violated promises
	}{
		{"correct run", func(*testRun) {}, ""},

		{"verified group", func(r *testRun) { r.auditGroups().Unverified = nil }, ""},
		{"unverified group", func(r *testRun) { r.auditGroups() }, "P5"},
		{"no verified group", func(r *testRun) { audit := r.auditGroups(); audit.VerifiedCount, audit.Unverified = 0, nil }, "P5"},
		{"unverified group with a cut-off notary", func(r *testRun) { r.auditGroups(); r.addFault(EffectPartitioned, 50, 55, r.nodes[8]) }, ""},
		{"unverified group of a stopped pruner", func(r *testRun) { r.auditGroups(); r.stopCleanly(45, 50, r.nodes[7]) }, "P5"},
		{"unverified group with a stopped notary", func(r *testRun) { r.auditGroups(); r.stopCleanly(45, 46, r.nodes[8]) }, ""},
		{"unverified group after a rolling restart", func(r *testRun) {
			r.auditGroups().Notaries = r.nodes[8:10]
			r.stopCleanly(45, 46, r.nodes[8])
			r.stopCleanly(52, 53, r.nodes[9])
		}, "P5"},
		{"unverified group of a killed pruner", func(r *testRun) { r.auditGroups(); r.addFault(EffectStopped, 45, 50, r.nodes[7]) }, "P5"},
		{"unverified group of a killed pruner after a rolling restart", func(r *testRun) {
			r.auditGroups().Notaries = r.nodes[8:10]
			r.addFault(EffectStopped, 45, 50, r.nodes[7])
			r.stopCleanly(45, 46, r.nodes[8])
			r.stopCleanly(52, 53, r.nodes[9])
		}, "P5"},
		{"unverified group of a pruner that is killed at its decision", func(r *testRun) { r.auditGroups(); r.addFault(EffectStopped, 41, 50, r.nodes[7]) }, ""},

		{"4 replicas", func(r *testRun) { r.getWrite().Replicas = r.nodes[1:5] }, "P1"},
		{"duplicate replica", func(r *testRun) { r.getWrite().Replicas[0] = r.nodes[2] }, "P1"},
		{"unknown replica", func(r *testRun) { r.getWrite().Replicas[0] = r.key }, "P1"},
		{"replica that was in the group before the join", func(r *testRun) { r.getWrite().Replicas[0] = r.nodes[7] }, ""},
		{"replica outside the group", func(r *testRun) {
			r.getWrite().Interval, r.getWrite().Replicas[0] = getTestInterval(35, 36), r.nodes[7]
		}, "P1"},
		{"receipt from a paused node", func(r *testRun) { r.addFault(EffectPaused, 4, 7, r.nodes[2]) }, "P1"},
		{"receipt from a failed disk", func(r *testRun) { r.addFault(EffectDiskFailed, 4, 7, r.nodes[2]) }, "P1"},
		{"receipt across a partition", func(r *testRun) { r.addFault(EffectPartitioned, 4, 7, r.nodes[9]) }, "P1"},
		{"receipt that a crash loses", func(r *testRun) {
			r.Inventories = append(r.Inventories, Inventory{Interval: getTestInterval(8, 9), Node: r.nodes[2], Source: SourceDisk})
		}, "P1"},
		{"receipt that a wipe loses", func(r *testRun) {
			r.Inventories = append(r.Inventories, Inventory{Interval: getTestInterval(8, 9), Node: r.nodes[2], Source: SourceDisk})
			r.addFault(EffectDataLost, 7, 7.5, r.nodes[2])
		}, ""},
		{"listed record that no file holds", func(r *testRun) { r.getFinalDisk(6).Scan.Keys = nil }, "P1"},
		{"4 copies in a collected deployment", func(r *testRun) {
			r.Settlement = nil
			r.addFault(EffectDataLost, 90, 91, r.nodes[:3]...)
			r.getFinalDisk(0).Keys, r.getFinalDisk(1).Keys, r.getFinalDisk(2).Keys = nil, nil, nil
		}, "P1"},

		{"unavailable with 2 down", func(r *testRun) { r.getRead().Status = 503; r.addFault(EffectStopped, 59, 62, r.nodes[2:4]...) }, "P2"},
		{"unavailable with 3 down", func(r *testRun) { r.getRead().Status = 503; r.addFault(EffectStopped, 59, 62, r.nodes[2:5]...) }, ""},
		{"unavailable with the third down outside the group", func(r *testRun) {
			r.getRead().Status = 503
			r.addFault(EffectStopped, 59, 62, r.nodes[5:8]...)
		}, "P2"},
		{"unavailable with 4 of the saving group down", func(r *testRun) { r.failReadAfterJoins(4) }, "P2"},
		{"unavailable with 5 of the saving group down", func(r *testRun) { r.failReadAfterJoins(5) }, "P2"},
		{"unavailable with every known holder down", func(r *testRun) {
			r.failReadAfterJoins(5)
			r.getWrite().Replicas = r.nodes[5:]
			r.getAudit().ChallengedAt, r.getAudit().DecidedAt = getTestTime(90), getTestTime(91)
			r.addFault(EffectDataLost, 95, 96, r.nodes[8:]...)
			r.Operations = append(r.Operations, Operation{Interval: getTestInterval(50, 51), Method: "GET", Gateway: r.nodes[9], Key: r.key, Status: 200, BodyHash: r.key})
		}, ""},
		{"unavailable with 2 down and 4 copies destroyed", func(r *testRun) { r.failReadAfterLosses(4) }, "P2"},
		{"unavailable with 2 down and 5 copies destroyed", func(r *testRun) { r.failReadAfterLosses(5) }, ""},
		{"unavailable although a destroyed copy was replaced", func(r *testRun) {
			r.failReadAfterLosses(5)
			r.Inventories = append(r.Inventories, Inventory{Interval: getTestInterval(50, 51), Node: r.nodes[2], Source: SourceGateway, Keys: []Hash{r.key}})
		}, "P2"},
		{"unavailable with 3 full", func(r *testRun) { r.getRead().Status = 503; r.addFault(EffectFull, 50, 62, r.nodes[2:5]...) }, "P2"},
		{"unavailable at a gateway that is cut off", func(r *testRun) { r.getRead().Status = 503; r.addFault(EffectPartitioned, 59, 62, r.nodes[9]) }, ""},
		{"no reply from a killed gateway", func(r *testRun) { r.getRead().Status = 0; r.addFault(EffectStopped, 60.5, 62, r.nodes[9]) }, ""},
		{"unavailable in a deployment whose nodes all vote", func(r *testRun) { r.getRead().Status, r.Header.External = 503, true }, "P2"},
		{"connection refused between two samples of a deployment", func(r *testRun) {
			r.getRead().Status, r.getRead().Error, r.Header.External = 0, "connect: connection refused", true
		}, ""},
		{"timeout in a deployment whose nodes all vote", func(r *testRun) {
			r.getRead().Status, r.getRead().Error, r.Header.External = 0, "context deadline exceeded", true
		}, "P2"},
		{"connection refused without a fault", func(r *testRun) { r.getRead().Status, r.getRead().Error = 0, "connect: connection refused" }, "P2"},
		{"missing seventh copy", func(r *testRun) { r.getFinalDisk(6).Keys = nil }, "P2"},

		{"wrong bytes", func(r *testRun) { r.getRead().BodyHash[0]++ }, "P3"},
		{"whole record for a range", func(r *testRun) { r.getRead().Status, r.getRead().Offset = 206, 10 }, "P3"},
		{"success for an unwritten record", func(r *testRun) { r.getRead().Method, r.getRead().Index = "HEAD", unwrittenIndex }, "P3"},
		{"not found with all down", func(r *testRun) { r.getRead().Status = 404; r.addFault(EffectStopped, 59, 62, r.nodes[:7]...) }, "P3"},
		{"not found during the write", func(r *testRun) { r.getRead().Status, r.getRead().Interval = 404, getTestInterval(5.5, 7) }, ""},

		{"5 proofs", func(r *testRun) { r.getAudit().Proofs[r.nodes[5]] = bitmap{0} }, "P4"},
		{"expired proofs", func(r *testRun) { r.getAudit().DecidedAt = getTestTime(42.1) }, "P4"},
		{"digest of other bytes", func(r *testRun) { r.getAudit().Digests[0][0]++ }, "P4"},
		{"pruner in its group", func(r *testRun) { r.getAudit().Group[6] = r.nodes[7] }, "P4"},
		{"outdated group", func(r *testRun) { r.getAudit().Group[6] = r.nodes[8] }, "P4"},
		{"proof from a stopped node", func(r *testRun) { r.addFault(EffectStopped, 39, 42, r.nodes[3]) }, "P4"},
		{"proof from a failed disk", func(r *testRun) { r.addFault(EffectDiskFailed, 39, 42, r.nodes[3]) }, "P4"},
		{"proof just before a disk fails", func(r *testRun) { r.addFault(EffectDiskFailed, 40.5, 42, r.nodes[3]) }, ""},
		{"proof from a lost file", func(r *testRun) { r.loseFiles(38) }, "P4"},
		{"proof before a file is lost", func(r *testRun) { r.loseFiles(42) }, ""},
		{"reused nonce", func(r *testRun) {
			second := *r.getAudit()
			second.EntryHash[0]++
			r.logs[0].Audits = append(r.logs[0].Audits, second)
		}, "P4"},
		{"two copies of one log", func(r *testRun) { r.logs = append(r.logs, r.logs[0]) }, ""},
		{"proof of a record that is not stored", func(r *testRun) {
			r.Inventories = append(r.Inventories, Inventory{Interval: getTestInterval(45, 46), Node: r.nodes[0], Source: SourceDisk})
		}, "P4"},
		{"proof given during the prover's own audit", func(r *testRun) {
			second := *r.getAudit()
			second.Nonce[0], second.Pruner, second.Deleted, second.ChallengedAt, second.DecidedAt = 1, r.nodes[8], bitmap{0}, getTestTime(40.2), getTestTime(40.4)
			second.Group, second.Proofs = r.nodes[1:8], map[Hash]bitmap{r.nodes[7]: {1}}
			r.logs[0].Audits = append(r.logs[0].Audits, second)
		}, "P4"},

		{"deletion without a log entry", func(r *testRun) { r.logs = nil }, "P5"},
		{"deletion without an outcome", func(r *testRun) { r.getAudit().Deleted = nil }, "P5"},
		{"outcome that a power loss discards", func(r *testRun) { r.getAudit().Deleted = nil; r.addFault(EffectDegraded, 41, 42, r.nodes[7]) }, ""},
		{"lost outcome of an intent in an outdated group", func(r *testRun) {
			r.getAudit().Deleted, r.getAudit().Group[6] = nil, r.nodes[8]
			r.addFault(EffectDegraded, 41, 42, r.nodes[7])
		}, "P5"},
		{"second deletion of a record stored again", func(r *testRun) { r.Inventories[11].Interval = getTestInterval(50, 51) }, "P5"},
		{"inventory between the decision and the removal", func(r *testRun) {
			r.Inventories[11].Interval, r.getAudit().OutcomeLoggedAt = getTestInterval(41.1, 41.2), getTestTime(41.3)
		}, ""},
		{"inventory after the outcome", func(r *testRun) {
			r.Inventories[11].Interval, r.getAudit().OutcomeLoggedAt = getTestInterval(41.4, 41.5), getTestTime(41.3)
		}, "P5"},
		{"invalid log", func(r *testRun) { r.logs[0].Err = errors.New("broken chain") }, "P5"},

		{"surplus remains", func(r *testRun) { r.getFinalDisk(7).Keys, r.getFinalDisk(7).Scan.Keys = []Hash{r.key}, []Hash{r.key} }, "P6"},
		{"block of deleted bytes remains", func(r *testRun) { r.getFinalDisk(7).Scan.SurplusBlockCount = 1 }, "P6"},
		{"blocks remain allocated", func(r *testRun) { r.getFinalDisk(7).Scan.AllocatedBytes = storeOverheadBytes + 1 }, "P6"},

		{"corrupted copy in the range keeps its blocks", func(r *testRun) { r.keepCorruptedCopy(2) }, ""},
		{"corrupted surplus keeps its blocks", func(r *testRun) { r.keepCorruptedCopy(7) }, "P6"},

		{"vote before catch-up", func(r *testRun) { r.getReturn().Keys = nil }, "P7"},
		{"vote without an unfetchable record", func(r *testRun) { r.getReturn().Keys = nil; r.addFault(EffectPaused, 76, 80, r.nodes[2:5]...) }, ""},
		{"eviction in time", func(r *testRun) { r.evictLate(74) }, ""},
		{"late eviction", func(r *testRun) { r.evictLate(76) }, "P7"},
		{"late eviction with 2 paused signers", func(r *testRun) { r.evictLate(76); r.addFault(EffectPaused, 60, 65, r.nodes[8:]...) }, "P7"},
		{"late eviction with too few signers", func(r *testRun) { r.evictLate(84); r.addFault(EffectPaused, 60, 65, r.nodes[7:]...) }, "P7"},
		{"late eviction after the signers' return", func(r *testRun) { r.evictLate(99); r.addFault(EffectPaused, 60, 65, r.nodes[7:]...) }, "P7"},
		{"successor votes without the record after the eviction", func(r *testRun) { r.evictLate(74); r.returnSuccessor() }, "P7"},
		{"successor votes without the record while no poll succeeds", func(r *testRun) {
			r.evictLate(95)
			r.Evictions[0].Interval = getTestInterval(73, 95)
			r.returnSuccessor()
		}, "P7"},
		{"member that never votes", func(r *testRun) { r.Settlement.NotVoting = r.nodes[1:2] }, "P7"},
		{"wiped member that never catches up", func(r *testRun) { r.getFinalDisk(2).Keys = nil; r.addFault(EffectDataLost, 85, 86, r.nodes[2]) }, "P7"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			run := newTestRun()
			testCase.alter(run)
			report := Judge(run.History, run.logs, 0)
			var violated []string
			for _, verdict := range report.Verdicts {
				if verdict.ViolationCount > 0 {
					violated = append(violated, verdict.Promise)
				}
			}
			if actual := strings.Join(violated, " "); actual != testCase.expected || report.IsPassed() != (actual == "") {
				t.Errorf("violated promises = %q, expected %q:\n%s", actual, testCase.expected, report)
			}
		})
	}
}

// The record is not in the successor's range before the eviction, so only the late eviction is a violation.
func TestSuccessorIsNotAccusedBeforeALateEviction(t *testing.T) {
	for evictedAt, expected := range map[float64]int{95: 1, 84: 2} {
		run := newTestRun()
		run.evictLate(evictedAt)
		run.returnSuccessor()
		if report := Judge(run.History, run.logs, 0); report.Verdicts[promiseCatchUp].ViolationCount != expected {
			t.Errorf("with an eviction at second %v, expected %d violations of P7:\n%s", evictedAt, expected, report)
		}
	}
}

// Of 10 nodes, 4 are destroyed at second 44. Only 3 evictions leave a group of members.
func TestLateEvictionBesideOtherLosses(t *testing.T) {
	for othersEvictedAt, expected := range map[float64]int{70: 0, 95: 4} {
		run := newTestRun()
		run.evictLate(95)
		for _, index := range []int{6, 8, 9} {
			run.Faults = append(run.Faults, Fault{Interval: Interval{getTestTime(44), endOfTime}, Effect: EffectDeparted, Nodes: run.nodes[index : index+1]})
			run.Evictions = append(run.Evictions, Eviction{Interval: getTestInterval(othersEvictedAt-1, othersEvictedAt), Node: run.nodes[index]})
		}
		if report := Judge(run.History, run.logs, 0); report.Verdicts[promiseCatchUp].ViolationCount != expected {
			t.Errorf("with 3 evictions at second %v, expected %d violations of P7:\n%s", othersEvictedAt, expected, report)
		}
	}
}

// A pruner may list a key until it has removed it, but may not vote for it.
func TestVoteAfterADecisionNeedsALaterDeletion(t *testing.T) {
	for _, vote := range []promise{promiseDurableWrite, promiseProvedDeletion} {
		run := newTestRun()
		run.getAudit().OutcomeLoggedAt = getTestTime(41.3)
		pruner, interval := run.getAudit().Pruner, getTestInterval(41.1, 41.2)
		if vote == promiseDurableWrite {
			run.Operations = append(run.Operations, Operation{Interval: interval, Method: "PUT", Gateway: run.nodes[9], Key: run.key, Status: 201, Replicas: run.nodes[3:8]})
		} else {
			other := *run.getAudit()
			other.Pruner, other.Nonce, other.Deleted, other.Proofs = run.nodes[8], Hash{1}, bitmap{0}, map[Hash]bitmap{pruner: {1}}
			other.Group, other.ChallengedAt, other.DecidedAt = run.nodes[1:8], interval.Start, interval.End
			run.logs = append(run.logs, PruneLog{Audits: []Audit{other}})
		}
		if report := Judge(run.History, run.logs, 0); !strings.Contains(strings.Join(report.Verdicts[vote].Examples, ""), "neither on its disk nor deleted") {
			t.Errorf("%s of a removed record is no violation:\n%s", evidenceNames[vote], report)
		}
	}
}

func TestUnjudgedRunDoesNotPass(t *testing.T) {
	uncollected := newTestRun()
	uncollected.Inventories = nil
	for name, history := range map[string]*History{"empty history": {}, "no inventories": uncollected.History} {
		if report := Judge(history, nil, 0); report.IsPassed() {
			t.Errorf("%s: IsPassed = true, expected false:\n%s", name, report)
		}
	}
}

// TestVerifyCollectedListings covers the files of a test on other machines: a history, and a listing that lacks an acknowledged record.
func TestVerifyCollectedListings(t *testing.T) {
	run, directory := newTestRun(), t.TempDir()
	historyPath, disks := filepath.Join(directory, HistoryFileName), filepath.Join(directory, DisksDirectoryName)
	recorder, err := createRecorder(historyPath, Header{Seed: 1, Hour: time.Minute, External: true})
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range run.Nodes {
		recorder.appendEvent(event{Node: &node})
	}
	recorder.appendEvent(event{Operation: run.getWrite()})
	if _, err := recorder.file.WriteString(`{"operation":{"sta`); errors.Join(err, recorder.Close()) != nil {
		t.Fatal("cannot write the history")
	}
	for _, node := range run.getWrite().Replicas {
		writeTestFile(t, filepath.Join(disks, node.Hex(), keyListFileName), []byte(run.key.Hex()+"\n"))
	}
	for _, expected := range []bool{true, false} {
		if report, err := Verify(historyPath, createNetworkFile(t), disks, 0); err != nil || report.IsPassed() != expected {
			t.Errorf("Verify = %v, %v, expected passed %t", report, err, expected)
		}
		writeTestFile(t, filepath.Join(disks, run.nodes[1].Hex(), keyListFileName), nil)
	}
}
