package mutation

func init() {
	const replace = "platform/quota/replace.go"
	byQuota := func(name string) detector { return detectByTest("platform/quota", name) }
	registerMutations("replacement", []mutation{
		{"a copy cannot borrow the reserve", byQuota("TestGrowingFileIsReplacedOnAFullFilesystem"), []edit{{replace, "err = a.RetryToReclaim(write)", "err = a.RetryWithReserve(write)"}}},
		{"the ballast does not follow the file", byQuota("TestGrowingFileIsReplacedOnAFullFilesystem"), []edit{{replace, "a.ballast.resizeReplacementPart(sizeBytes)", ""}}},
		{"growth takes the reserve for reclamation", byQuota("TestGrowthOfAFileCannotTakeTheReserveForReclamation"), []edit{
			{replace, "return excessBytes == 0 ||", "return excessBytes >= 0 ||"},
		}},
		{"files get no overdraft", byQuota("TestSmallFilesAreSavedAfterRemovalsHaveUsedThePartOfState"), []edit{{replace, "maxOverdraftBytes = 64 << 10", "maxOverdraftBytes = 0"}}},
		{"the state's part is not regained", detectByTest("storage/store", "TestStateRegainsItsReserveAfterRemovals"), []edit{
			{"storage/store/compaction/rewriter.go", "timeout = r.regainStateReserve(now)", ""},
		}},
	})
}
