package mutation

func init() {
	registerMutations("unreadablecopy", []mutation{
		{"a copy with read errors counts as destroyed", detectByTest("sim", "TestLastCopyThatNobodyCanFetch"), []edit{
			{"replication/unfetchable.go", "result.answer == nil || !result.answer.IsCorrupt", "result.answer == nil"},
		}},
		{"a corrupt copy counts as unreadable", detectByTest("sim", "TestLastCopyThatNobodyCanFetch"), []edit{
			{"replication/summary.go", "IsCorrupt: isCorrupt,", "IsCorrupt: isCorrupt && false,"},
		}},
	})
}
