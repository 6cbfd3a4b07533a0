package mutation

func init() {
	const rules = "rules/voting/checkpoint.go"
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
		{"the group is not asked", bySim("TestEmptyDiskReliesOnTheCheckpointsOfItsGroup"), []edit{
			{"protocol/replication/coverage.go", "\tc.askForCheckpoints()\n", ""},
		}},
	})
}
