package mutation

func init() {
	const receipts = "protocol/replica/write.go"
	byRuns := detectByTest("testing/sim", "TestRunOfABatchGetsTheReceiptsOfItsKeys")
	registerMutations("receipt runs", []mutation{
		{"a run spans two cells", byRuns, []edit{{receipts, "cell.Range == keys && ", ""}}},
		{"a run names another group", byRuns, []edit{{receipts, "cell.Group.ComputeID() == groupID && ", ""}}},
		{"a run needs no lease", byRuns, []edit{{receipts, " && localState.MayGiveReceipt(s.Runtime.Now(), keys)", ""}}},
	})
}
