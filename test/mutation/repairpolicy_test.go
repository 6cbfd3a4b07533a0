package mutation

func init() {
	const silence, deferral, spares = "rules/repairpolicy/silence.go", "protocol/replication/repair/deferral.go", "protocol/prune/spares.go"
	registerMutations("repairpolicy", []mutation{
		{"deferral with 5 holders", detectByTest("testing/sim", "TestSilentHolderIsReplaced/at its eviction"), []edit{
			{silence, "case group.HolderCount >= quorum.Proof:", "case group.HolderCount >= quorum.Write:"},
		}},
		{"a silence ends a deferral", detectByTest("testing/sim", "TestPauseEndsNoDeferral"), []edit{{silence, "+group.SilentCount <", " <"}}},
		{"a silent member counts for ever", detectByTest("testing/sim", "TestSilentHolderIsReplaced/without an eviction"), []edit{
			{silence, " || group.IsEvictionOverdue", ""},
		}},
		{"3 silent members start no copy", detectByTest("testing/sim", "TestDeferralEnds/3 silent holders"), []edit{
			{silence, " || group.HolderCount+1 < quorum.Write", ""},
		}},
		{"a copy outlives the pause", detectByTest("testing/sim", "TestProvisionalCopyStopsWithTheSilence"), []edit{
			{deferral, "holderCount, silent = holderCount+len(silent)-len(remaining), remaining", "_ = remaining"},
		}},
		{"two successors rank by different keys", detectByTest("testing/sim", "TestSecondEvictionIsRepairedToSixCopies/nearest copies"), []edit{
			{deferral, "Last: record.FullRange.Last}).Range.Last", "Last: record.FullRange.Last}).Range.First"},
		}},
		{"spare copies ignore a shortage of space", detectByTest("testing/sim", "TestSpareCopyIsReleased/short of space"), []edit{
			{spares, "space.ComputeSpareLimit()", "space.AllowedBytes"},
		}},
		{"a paused newcomer ends a deferral", detectByTest("testing/sim", "TestNewcomerDefersTheShareOfAStalledNewcomer"), []edit{
			{deferral, "answer == nil && isLost(position)", "answer == nil"},
		}},
		{"a spare copy of a farther successor is ignored", detectByTest("testing/sim", "TestSpareCopyOfAFartherSuccessorIsTheSixth"), []edit{
			{deferral, " && !voting.IsCopyCheap(answer.Parts[0].Bytes, cellBytes)", ""},
		}},
		{"spare copies are pruned", detectByTest("testing/sim", "TestSpareCopyIsKept/next departure"), []edit{
			{"protocol/prune/scheduler.go", ".Subtract(s.service.SelectSpareKeys(view))", ""},
		}},
	})
}
