package mutation

func init() {
	restored := detectByTest("testing/sim", "TestRestoredMembersWaitForTombstonesWithoutATimeout")
	emptied := detectByTest("testing/sim", "TestEmptiedPanelsWaitForAnIntactTable")
	outdated := detectByTest("testing/sim", "TestOutdatedTableIsNoSourceOfTombstones")
	detectBy := func(name string) detector { return detectByTest("protocol/membership", name) }
	registerMutations("missing tombstones", []mutation{
		{"the copy of the panel has a timeout", restored, []edit{
			{"protocol/membership/catchup/tablesync.go", "sched.Sleep(r.client.Runtime, r.client.Network.LeaseDuration())", "break"},
		}},
		{"an unconfirmed eviction is ignored", detectByTest("testing/sim", "TestEmptiedMembersWaitForAnUnconfirmedEviction"), []edit{
			{"protocol/membership/catchup/tombstonepull.go", "isAnswered && pull.unconfirmed == nil", "isAnswered"},
		}},
		{"an emptied member is a source", emptied, []edit{{"protocol/membership/catchup/tombstonepull.go", " && !reply.MayLackTombstones", ""}}},
		{"a table from before later joins is a source", detectByTest("protocol/membership", "TestMemberThatMissedAJoinIsNoSourceOfTombstones"), []edit{
			{"protocol/membership/merge.go", "if lifecycle.IsActivation(", "if false && lifecycle.IsActivation("},
		}},
		{"every established table is a source", outdated, []edit{
			{"protocol/membership/merge.go", "if lifecycle.IsActivation(", "if false && lifecycle.IsActivation("},
			{"protocol/membership/grantor.go", "!localState.hasEveryTombstone() || !localState.HasLease(now)", "localState.MayLackTombstones"},
		}},
		{"a member without a lease is a source", detectBy("TestSourceOfTombstonesNeedsALeaseAndACurrentTable"), []edit{
			{"protocol/membership/grantor.go", "Tombstone() || !localState.HasLease(now)", "Tombstone()"},
		}},
		{"a table that is not current is a source", detectBy("TestSourceOfTombstonesNeedsALeaseAndACurrentTable"), []edit{
			{"protocol/membership/grantor.go", "!localState.hasEveryTombstone()", "localState.MayLackTombstones"},
		}},
		{"the activation of a known joiner is not missed", detectBy("TestTableWithTheLaterJoinersIsNoSourceOfTombstones"), []edit{
			{"rules/lifecycle/history.go", "previous == nil || previous.GetState() != identity.StateActive || ", "previous == nil || "},
		}},
		{"a return is not missed", detectBy("TestTableWithoutTheLaterReturnsIsNoSourceOfTombstones"), []edit{
			{"rules/lifecycle/history.go", " || member.GetStateSequence() > previous.GetStateSequence()+1", ""},
		}},
		{"missed activations are not saved", detectBy("TestMissedActivationsSurviveARestart"), []edit{
			{"protocol/membership/persist.go", "MissedActivations: localState.missedActivations,", ""},
		}},
		{"a member with a lost table vouches for its activation", detectBy("TestTableWithTheLaterJoinersIsNoSourceOfTombstones"), []edit{
			{"protocol/membership/catchup/activations.go", " || !reply.HasTableOfActivation && !reply.HasNoTableLoss", ""},
			{"protocol/membership/catchup/activations.go", "return reply.HasTableOfActivation", "return true"},
		}},
		{"no member vouches for its activation", detectBy("TestPowerLossDuringActivationsLeavesASourceOfTombstones"), []edit{
			{"protocol/membership/catchup/activations.go", "return reply.HasTableOfActivation", "return false"},
		}},
		{"no member copies every table", detectBy("TestJoinsAfterAnOutageLeaveASourceOfTombstones"), []edit{
			{"protocol/membership/catchup/activations.go", "\t\tc.copyEveryTable()\n", ""},
		}},
		{"a lost table is not reported", detectBy("TestCopyOfEveryTableDoesNotRepairThreeLosses"), []edit{
			{"protocol/membership/service.go", " || s.tableState == lifecycle.TableLost", ""},
		}},
		{"a restored table is not reported", detectBy("TestCopyOfEveryTableDoesNotRepairThreeLosses"), []edit{
			{"protocol/membership/merge.go", "localState.hasLostTable = true", ""},
		}},
		{"the loss of a table is not saved", detectBy("TestCopyOfEveryTableDoesNotRepairThreeLosses"), []edit{
			{"protocol/membership/persist.go", " HasLostTable: localState.hasLostTable,", ""},
		}},
		{"some tables repair an outdated one", detectByTest("rules/lifecycle", "TestRepairNeedsEveryPresentTable"), []edit{
			{"rules/lifecycle/history.go", "; !isCopied {", "; !isCopied && false {"},
		}},
		{"departed members hide no tombstone", detectByTest("rules/lifecycle", "TestRepairNeedsEveryPresentTable"), []edit{
			{"rules/lifecycle/history.go", "if !copied.Recent[position] && ", "if false && "},
		}},
		{"copied activations are not saved", detectBy("TestJoinsAfterAnOutageLeaveASourceOfTombstones"), []edit{
			{"protocol/membership/persist.go", " CopiedActivations: localState.copiedActivations,", ""},
		}},
		{"a copy covers a later activation", detectBy("TestCopyDoesNotCoverALaterActivation"), []edit{
			{"protocol/membership/missedactivations.go", "s.copiedActivations.Remove(position)", "s.copiedActivations"},
		}},
		{"the lost table of a founder hides no tombstone", detectByTest("testing/sim", "TestFirstRoundJoinsBesideAnEmptiedGroupHideNoRecord"), []edit{
			{"rules/lifecycle/history.go", "else if !isIntact {", "else if !isIntact && false {"},
		}},
		{"the own lost table counts as intact", detectBy("TestOwnLostTableCountsAmongTheLosses"), []edit{
			{"protocol/membership/missedactivations.go", ", !localState.hasLostTable", ", true"},
		}},
		{"the copy of a missed member omits its tombstones", detectBy("TestCopyOfAMissedMemberHasItsTombstones"), []edit{
			{"protocol/membership/catchup/activations.go", " || !c.pullFrom(peer) {\n\t\treturn false", " {\n\t\treturn false"},
		}},
		{"a copy from before an activation is recorded", detectBy("TestCopyFromBeforeAnActivationIsNotRecorded"), []edit{
			{"protocol/membership/missedactivations.go", " || known.Incarnation != peer.Incarnation || known.GetStateSequence() != peer.GetStateSequence()", ""},
		}},
		{"members vouch before the table is current", detectBy("TestOutdatedTableIsRepairedOnlyOnceItIsCurrent"), []edit{
			{"protocol/membership/catchup/activations.go", " && status.IsTableCurrent {", " {"},
		}},
		{"every table is copied before the own is current", detectBy("TestOutdatedTableIsRepairedOnlyOnceItIsCurrent"), []edit{
			{"protocol/membership/catchup/activations.go", "if !status.IsTableCurrent {", "if false {"},
		}},
		{"a restart ends the wait", emptied, []edit{{"protocol/membership/service.go", "saved.MayLackTombstones || ", ""}}},
	})
}
