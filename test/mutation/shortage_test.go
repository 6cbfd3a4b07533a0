package mutation

func init() {
	registerMutations("shortage", []mutation{
		{"a full member reports a live copy", detectByTest("sim", "TestFullMemberIsNoLiveCopy"), []edit{
			{"node/operator.go", "compared.Subtract(n.replication.ListShortKeys())", "compared"},
		}},
		{"a refused write leaves the copy", detectByTest("sim", "TestRefusedWriteEndsTheCopyAtOnce"), []edit{
			{"replication/shortage.go", "s.requestComparison(keys)", ""},
		}},
		{"a full member is a holder of a deferred cell", detectByTest("sim", "TestFullMemberIsNoHolderOfADeferredCell"), []edit{
			{"replication/summary.go", "answer.LacksSpace = s.ListShortKeys().Overlaps(query.Range)", ""},
		}},
		{"a full member repeats its comparisons", detectByTest("sim", "TestFullMemberStopsComparing"), []edit{
			{"replication/reconcile.go", "if s.isBlockedBySpace(cell) {", "if false {"},
		}},
		{"a full member lists keys", detectByTest("sim", "TestFullMemberStopsComparing"), []edit{
			{"replication/difference.go", "size > 0 &&", "false &&"},
		}},
	})
}
