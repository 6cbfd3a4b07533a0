package mutation

func init() {
	restored := detectByTest("testing/sim", "TestRestoredMembersWaitForTombstonesWithoutATimeout")
	emptied := detectByTest("testing/sim", "TestEmptiedPanelsWaitForAnIntactTable")
	outdated := detectByTest("testing/sim", "TestOutdatedTableIsNoSourceOfTombstones")
	registerMutations("missing tombstones", []mutation{
		{"the copy of the panel has a timeout", restored, []edit{
			{"protocol/membership/tablesync.go", "sched.Sleep(r.runtime, r.network.LeaseDuration())", "break"},
		}},
		{"an unconfirmed eviction is ignored", detectByTest("testing/sim", "TestEmptiedMembersWaitForAnUnconfirmedEviction"), []edit{
			{"protocol/membership/tombstonepull.go", "isAnswered && pull.unconfirmed == nil", "isAnswered"},
		}},
		{"an emptied member is a source", emptied, []edit{{"protocol/membership/tombstonepull.go", " && !reply.MayLackTombstones", ""}}},
		{"a table from before later joins is a source", detectByTest("protocol/membership", "TestMemberThatMissedAJoinIsNoSourceOfTombstones"), []edit{
			{"protocol/membership/merge.go", "!localState.MayLackTombstones && localState.isMissed", "false && localState.isMissed"},
		}},
		{"every established table is a source", outdated, []edit{
			{"protocol/membership/merge.go", "!localState.MayLackTombstones && localState.isMissed", "false && localState.isMissed"},
			{"protocol/membership/grantor.go", "!localState.hasEveryTombstone()", "localState.MayLackTombstones"},
		}},
		{"a table that is not current is a source", detectByTest("protocol/membership", "TestMemberThatMissedAJoinIsNoSourceOfTombstones"), []edit{
			{"protocol/membership/grantor.go", "!localState.hasEveryTombstone()", "localState.MayLackTombstones"},
		}},
		{"a restart ends the wait", emptied, []edit{{"protocol/membership/service.go", "saved.MayLackTombstones || ", ""}}},
	})
}
