package mutation

func init() {
	registerMutations("ballast", []mutation{
		{"a restoration hides a concurrent use of the ballast", detectByTest("platform/quota", "TestBallastThatIsUsedDuringItsRestorationIsRestoredAgain"), []edit{
			{"platform/quota/ballast.go", "restoredCount.Store(depletionCount)", "restoredCount.Store(max(depletionCount, b.depletionCount.Load()))"},
		}},
		{"an upload waits for no restoration", detectByTest("storage/store", "TestUploadWaitsForOtherUsersOfTheBallast"), []edit{
			{"platform/quota/ballast.go", "Now().Add(ballastTimeout)", "Now()"},
		}},
		{"each refused upload tries a restoration", detectByTest("storage/store", "TestRefusedUploadsShareARestorationOfTheBallast"), []edit{
			{"platform/quota/ballast.go", "b.failedCount.Store(depletionCount)", ""},
		}},
	})
}
