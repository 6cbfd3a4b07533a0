package mutation

func init() {
	registerMutations("ballast", []mutation{
		{"a restoration hides a concurrent use of the ballast", detectByTest("quota", "TestBallastThatIsUsedDuringItsRestorationIsRestoredAgain"), []edit{
			{"quota/ballast.go", "Store(depletionCount)", "Store(max(depletionCount, b.depletionCount.Load()))"},
		}},
	})
}
