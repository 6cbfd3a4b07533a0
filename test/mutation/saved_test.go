package mutation

func init() {
	const check, confirm = "protocol/prune/check.go", "protocol/coordinator/confirm.go"
	const tally = "rules/writequorum/tally.go"
	byTally := detectByTest("rules/writequorum", "TestOnlyDistinctMembersOfTheGroupSaveARecord")
	byRaisedQuorum := detectByTest("protocol/coordinator", "TestFifthMemberIsAwaitedOnlyIfItCompletesTheQuorum")
	registerMutations("saved", []mutation{
		{"saved ignores revocations", detectByTest("testing/sim", "TestEveryRouteAgreesOnSaved"), []edit{
			{tally, "memberCount >= t.GetRequiredCount()", "memberCount >= quorum.Write"},
		}},
		{"one receipt too few", byTally, []edit{{tally, "t.IsQuorum(t.CountReceipts())", "t.IsQuorum(t.CountReceipts() + 1)"}}},
		{"a repeated receipt is new", byTally, []edit{{tally, " || t.HasReceipt(member) {", " {"}}},
		{"an outsider's receipt counts", byTally, []edit{{tally, "if index < 0 || ", "if index = max(index, 0); "}}},
		{"revocations are blamed for an outage", detectByTest("rules/writequorum", "TestRevocationsAreBlamedOnlyIfTheyDecide"), []edit{
			{tally, "memberCount < quorum.Write || ", ""},
		}},
		{"a write awaits a catch-up that gives no quorum", byRaisedQuorum, []edit{
			{"protocol/coordinator/attempt.go", "a.receipts.IsQuorum(catchingUpCount+a.countStatus(wire.StatusOK))", "catchingUpCount+a.countStatus(wire.StatusOK) >= quorum.Write"},
		}},
		{"a write without a quorum gets 429", byRaisedQuorum, []edit{
			{"protocol/coordinator/write.go", "a.receipts.IsQuorum(a.countStatus(wire.StatusOK) + ", "quorum.Write <= (a.countStatus(wire.StatusOK) + "},
		}},
		{"a check ignores revocations", detectByTest("testing/sim", "TestEveryRouteAgreesOnSaved"), []edit{
			{check, "r.receipts.IsSaved()", "r.receipts.CountReceipts() >= quorum.Write"},
		}},
		{"proofs without receipts are final", detectByTest("protocol/prune", "TestCheckRepeatsProofsWithoutReceipts"), []edit{
			{check, "|| lacksOnlyReceipts ||", "|| lacksOnlyReceipts && false ||"},
		}},
		{"another view is a finished challenge", detectByTest("protocol/prune", "TestCheckCountsAnotherViewAsUnfinished"), []edit{
			{check, "case wire.StatusBusy, wire.StatusViewMismatch,", "case wire.StatusBusy,"},
		}},
		{"each check waits for a late holder", detectByTest("protocol/prune", "TestCheckWaitsForALateHolderOnlyIfARecordNeedsIt"), []edit{
			{check, "s.Client.MarkLate(holder)", "_ = holder"},
		}},
		{"no check waits for a late holder", detectByTest("protocol/prune", "TestCheckWaitsForALateHolderOnlyIfARecordNeedsIt"), []edit{
			{check, "c.awaitsLateHolders = true", "c.awaitsLateHolders = false"},
		}},
		{"a confirmation has no hedge", detectByTest("testing/sim", "TestOneHungDiskCostsOnlyAHedge"), []edit{
			{confirm, "c.receiveReply(hedgeAt)", "c.receiveReply(deadline)"},
		}},
		{"receipts wait for a member that decides nothing", detectByTest("testing/sim", "TestOneHungDiskCostsOnlyAHedge"), []edit{
			{"protocol/attest/collector.go", "pendingCount > quorum.MaxMissing", "pendingCount < quorum.GroupSize"},
		}},
		{"each batch read asks a late holder", detectByTest("testing/sim", "TestBatchReadsAskNoLateHolder"), []edit{
			{"protocol/coordinator/readbatch.go", " && !health.IsLate", ""},
		}},
		{"a confirmation keeps its first view", detectByTest("testing/sim", "TestConfirmationIsRepeatedInANewGroup"), []edit{
			{confirm, "maxConfirmationAttemptCount = 3", "maxConfirmationAttemptCount = 1"},
		}},
		{"the first file with a suffix decides", detectByTest("cli/archive", "TestCheckAndRestoreTryEachSuffixOfAName"), []edit{
			{"cli/archive/imported.go", "mismatch = cmp.Or(mismatch, err)", "return err"},
		}},
	})
}
