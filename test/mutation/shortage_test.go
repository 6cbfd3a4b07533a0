package mutation

func init() {
	registerMutations("shortage", []mutation{
		{"a full member reports a live copy", detectByTest("testing/sim", "TestFullMemberIsNoLiveCopy"), []edit{
			{"server/node/operator.go", "compared.Subtract(n.replication.Comparisons.ListShortKeys())", "compared"},
		}},
		{"a refused write leaves the copy", detectByTest("testing/sim", "TestRefusedWriteEndsTheCopyAtOnce"), []edit{
			{"protocol/replication/maintenance.go", "s.triggers.RequestComparison(keys)", ""},
		}},
		{"a full member is a holder of a deferred cell", detectByTest("testing/sim", "TestFullMemberIsNoHolderOfADeferredCell"), []edit{
			{"protocol/replication/comparison/summary.go", "answer.LacksSpace = s.shortage.listKeys().Overlaps(query.Range)", ""},
		}},
		{"a full member repeats its comparisons", detectByTest("testing/sim", "TestFullMemberStopsComparing"), []edit{
			{"protocol/replication/comparison/reconcile.go", "s.isBlockedBySpace(cell)", "false"},
		}},
		{"a full member lists keys", detectByTest("testing/sim", "TestFullMemberStopsComparing"), []edit{
			{"protocol/replication/comparison/difference.go", "size > 0 &&", "false &&"},
		}},
	})
}
