package mutation

func init() {
	const rules, creator = "rules/voting/checkpoint.go", "protocol/checkpoint/creator.go"
	byCreator := detectByTest("protocol/checkpoint", "TestCheckpointNeedsAWholeKeyList")
	byModel, byTable := detectByTest("rules/voting", "TestEveryCheckpointHistory"), detectByTest("rules/voting", "TestCoverageIsByKeyAndIncarnation")
	bySim := func(testName string) detector { return detectByTest("testing/sim", testName) }
	registerMutations("checkpoint", []mutation{
		{"an incomplete member creates one", byModel, []edit{{rules, "l.GetState(cell) != StateComplete || ", ""}}},
		{"it covers an unresolved holder", byModel, []edit{{rules, "l.isFormerHolder(tenure.Position, cell)", "false"}}},
		{"the store need not have its keys", byModel, []edit{{rules, "return len(listed) == 0", "return true"}}},
		{"claims from outside the group count", byModel, []edit{{rules, "!s.Group.Contains(source.Position)", "false"}}},
		{"two claims suffice", byModel, []edit{{rules, "return keysByCount[quorum.Intersecting]", "return keysByCount[quorum.MaxMissing]"}}},
		{"it covers a later incarnation", byModel, []edit{{"core/cellreport/coverage.go", " && covered.Incarnation >= tenure.Incarnation", ""}}},
		{"the incarnation in the table is ignored", byTable, []edit{{rules, "evicted = s.Checkpoints.ResolveTenure(evicted)", ""}}},
		{"a part covers the cell", byTable, []edit{{rules, ".Covers(s.Keys)", ".Overlaps(s.Keys)"}}},
		{"a node does not check its store", bySim("TestOlderStoreAccountsForNoEviction"), []edit{
			{"protocol/checkpoint/service.go", "s.listIntactKeys(saved.Coverage.Keys), saved.Keys", "nil, nil"},
		}},
		{"it outlasts a lost table", bySim("TestLostTableDiscardsCheckpoints"), []edit{{"protocol/checkpoint/service.go", "config.Log.Discard()", "nil"}}},
		{"no comparison uses one", bySim("TestOutageAfterAnOldDepartureRaisesNoAlarm"), []edit{
			{"protocol/replication/reconcile.go", "verdict = c.consultCheckpoints()", ""},
		}},
		{"a loss during the scan is ignored", byCreator, []edit{{creator, "isUnchanged && !hasDamaged", "(isUnchanged || true) && !hasDamaged"}}},
		{"a damaged record is left out", byCreator, []edit{{creator, "isUnchanged && !hasDamaged", "isUnchanged && (!hasDamaged || true)"}}},
		{"an unfetchable key is left out", byCreator, []edit{{creator, " || c.replicator.HasUnfetchableKey(cell)", ""}}},
		{"a node without a lease creates one", byCreator, []edit{{creator, "!before.MayVoteAbsent(c.Runtime.Now(), cell) || ", ""}}},
		{"a claim outlasts a change of the group", bySim("TestCheckpointIsNotReportedAcrossAChangeOfTheGroup"), []edit{
			{"protocol/replication/coverage.go", "s.Membership.GetStanding().Ledger.GetEpoch() != before.Ledger.GetEpoch()", "false"},
		}},
		{"a claim counts without its records", bySim("TestCheckpointCountsOnlyWithTheRecordsOfItsMember"), []edit{
			{"protocol/replication/coverage.go", "c.coverMember(reply.Peer, verified.Summary, verified.DiskEpoch)", "true"},
		}},
		{"a claim outlasts a denied record", detectByTest("protocol/replication", "TestCheckpointOfAMemberThatDeniedARecordDoesNotCount"), []edit{
			{"protocol/replication/coverage.go", "result.member.Position(); !c.hasLostRecord(result.member) {", "result.member.Position(); true {"},
		}},
		{"the group is not asked", bySim("TestEmptyDiskReliesOnTheCheckpointsOfItsGroup"), []edit{
			{"protocol/replication/coverage.go", "\tc.askForCheckpoints(verdict.Evicted)\n", ""},
		}},
	})
}
