package mutation

func init() {
	registerMutations("ballast", []mutation{
		{"a restoration hides a concurrent use of the ballast", detectByTest("platform/quota", "TestBallastThatIsUsedDuringItsRestorationIsRestoredAgain"), []edit{
			{"platform/quota/ballast.go", "Store(depletionCount)", "Store(max(depletionCount, b.depletionCount.Load()))"},
		}},
	})
}
