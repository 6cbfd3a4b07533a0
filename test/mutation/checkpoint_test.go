package mutation

func init() {
	const rules, creator = "rules/voting/checkpoint.go", "protocol/checkpoint/creator.go"
	byCreator := detectByTest("protocol/checkpoint", "TestCheckpointNeedsAWholeKeyList")
	byModel, byTable := detectByTest("rules/voting", "TestEveryCheckpointHistory"), detectByTest("rules/voting", "TestCoverageIsByKeyAndIncarnation")
	byResolution, byLedger := detectByTest("rules/voting", "TestEveryResolutionHistory"), detectByTest("rules/voting", "TestCoverableEvictions")
	bySim := func(testName string) detector { return detectByTest("testing/sim", testName) }
	registerMutations("checkpoint", []mutation{
		{"an incomplete member creates one", byModel, []edit{{rules, "!l.IsResolved(cell) || ", ""}}},
		{"it covers an unresolved holder", byModel, []edit{{rules, "l.isFormerHolder(tenure.Position, cell)", "false"}}},
		{"it covers an unseen holder", byResolution, []edit{{rules, "l.applyEvent(&l.resolved, record.RangeSet{record.FullRange}, EventInterrupt)", ""}}},
		{"a pulled eviction is not unseen", detectByTest("protocol/membership", "TestPulledEvictionNeedsAnotherComparison"), []edit{
			{"protocol/membership/publish.go", "if isNear {\n\t\tb.unseenVersion = b.tableVersion + 1", "if isNear {"},
		}},
		{"pruned keys stay resolved", byResolution, []edit{{rules, "l.applyEvent(&l.resolved, previous.Subtract(retained), EventExit)", ""}}},
		{"an incomplete comparison resolves keys", byLedger, []edit{
			{"rules/voting/ledger.go", "if isComplete && l.resolved.", "if event = EventCompareComplete; l.resolved."},
		}},
		{"lost keys stay resolved", detectByTest("rules/voting", "TestRandomHistoriesWithCheckpoints"), []edit{
			{"rules/voting/ledger.go", "l.applyEvent(&l.resolved, keys, EventInterrupt)", ""},
		}},
		{"keys stay resolved across a restart", byLedger, []edit{{"rules/voting/saved.go", "update(saved.History,", "update(l.previouslyComplete,"}}},
		{"an upgrade believes a history without a store generation", bySim("TestUpgradeWithOlderStoresHidesNoEvictedHolder"), []edit{
			{"protocol/membership/statefile/state.go", "state.Ledger.History.Add(state.Established...), nil", "nil, state.Established"},
		}},
		{"an upgrade creates none", bySim("TestUpgradeAfterASettledEvictionRaisesNoAlarm"), []edit{{creator, "s.creator.isImporting = true", ""}}},
		{"a fingerprint replaces a list", detectByTest("storage/checkpointlog", "TestFingerprintReplacesNoList"), []edit{
			{"storage/checkpointlog/log.go", " && (next.hasList() || !entries[index].hasList())", ""},
		}},
		{"a take-over precedes it", bySim("TestNewGroupSurvivesAnImmediatePowerLoss/take-overs"), []edit{
			{"protocol/replication/join/join.go", "j.service.SaveCheckpoints(j.copied.Subtract(self.Reach))", ""},
		}},
		{"a copy precedes the tombstones", bySim("TestNewGroupSurvivesAnImmediatePowerLoss/take-overs"), []edit{
			{"protocol/replication/join/join.go", " && !localState.IsAwaitingTombstones", ""},
		}},
		{"an emptied node is synchronized without one", bySim("TestNewGroupSurvivesAnImmediatePowerLoss/disks replaced in turn"), []edit{
			{"protocol/checkpoint/service.go", "s.isRestoring.Store(true)", ""},
		}},
		{"an incomplete member inherits none", bySim("TestStalledCellKeepsItsCheckpointsThroughJoins"), []edit{
			{"protocol/replication/comparison/coverage.go", "len(c.claims) > 0 && c.fetcher", "len(c.claims) < 0 && c.fetcher"},
		}},
		{"a newcomer without support displaces a checkpoint", bySim("TestStalledCellKeepsItsCheckpointsThroughJoins/newcomers without support"), []edit{
			{"protocol/replication/comparison/coverage.go", "if c.isCopy && !c.service", "if false && !c.service"},
		}},
		{"a full member inherits one", bySim("TestFullMemberInheritsNoCheckpoint"), []edit{{"protocol/replication/comparison/coverage.go", " && c.fetcher.hasEveryRecord()", ""}}},
		{"inheritance outlasts a loss", detectByTest("rules/voting", "TestInheritanceNeedsEveryFetchedRecord"), []edit{{rules, " && status.since <= epoch", ""}}},
		{"a clean stop saves none", bySim("TestCleanStopSavesTheDueCheckpoints"), []edit{
			{"server/node/stop.go", "n.checkpoints.SaveCheckpoints(n.membership.GetLocalState().Retained)", ""},
		}},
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
			{"protocol/replication/comparison/reconcile.go", "verdict = c.consultCheckpoints()", ""},
		}},
		{"a loss during the scan is ignored", byCreator, []edit{{creator, "isUnchanged && !hasDamaged", "(isUnchanged || true) && !hasDamaged"}}},
		{"a damaged record is left out", byCreator, []edit{{creator, "isUnchanged && !hasDamaged", "isUnchanged && (!hasDamaged || true)"}}},
		{"an unfetchable key is left out", byCreator, []edit{{creator, " || c.replicator.HasUnfetchableKey(cell)", ""}}},
		{"a node without a lease creates one", byCreator, []edit{{creator, "!c.mayCreate(before) || ", ""}}},
		{"a claim outlasts a change of the group", bySim("TestCheckpointIsNotReportedAcrossAChangeOfTheGroup"), []edit{
			{"protocol/replication/comparison/coverage.go", "s.Membership.GetLocalState().Ledger.GetEpoch() != before.Ledger.GetEpoch()", "false"},
		}},
		{"a claim counts without its records", bySim("TestCheckpointCountsOnlyWithTheRecordsOfItsMember"), []edit{
			{"protocol/replication/comparison/coverage.go", "c.coverMember(reply.Peer, verified.Summary, verified.DiskEpoch)", "true"},
		}},
		{"a claim outlasts a denied record", detectByTest("protocol/replication/comparison", "TestCheckpointOfAMemberThatDeniedARecordDoesNotCount"), []edit{
			{"protocol/replication/comparison/coverage.go", "result.member.Position(); !c.hasLostRecord(result.member) {", "result.member.Position(); true {"},
		}},
		{"the group is not asked", bySim("TestEmptyDiskReliesOnTheCheckpointsOfItsGroup"), []edit{
			{"protocol/replication/comparison/coverage.go", "\tc.askForCheckpoints(slices.Concat(verdict.Evicted, verdict.Gone))\n", ""},
		}},
	})
}
