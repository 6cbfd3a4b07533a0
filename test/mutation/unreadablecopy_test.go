package mutation

func init() {
	registerMutations("unreadablecopy", []mutation{
		{"a copy with read errors counts as destroyed", detectByTest("testing/sim", "TestLastCopyThatNobodyCanFetch"), []edit{
			{"protocol/replication/comparison/difference.go", "result.Answer == nil || !result.Answer.IsCorrupt", "result.Answer == nil"},
		}},
		{"a corrupt copy counts as unreadable", detectByTest("testing/sim", "TestLastCopyThatNobodyCanFetch"), []edit{
			{"protocol/replication/comparison/summary.go", "IsCorrupt: isCorrupt,", "IsCorrupt: isCorrupt && false,"},
		}},
	})
}
