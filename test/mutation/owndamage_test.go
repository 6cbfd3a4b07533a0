package mutation

func init() {
	registerMutations("own damage", []mutation{
		{"a lost record leaves a history", detectByTest("rules/voting", "TestDroppedFormerHoldersLeaveNoHistory"), []edit{
			{"core/cellreport/report.go", "= DiskSuspect, false, nil", "= DiskSuspect, r.HasHistory, nil"},
		}},
		{"an asker with a damaged copy is intact", detectByTest("testing/sim", "TestDamagedHolderKeepsItsEvictedHolders"), []edit{
			{"protocol/replication/comparison/reconcile.go", "sources[0].Report.MarkLostRecord()", ""},
		}},
		{"an entrant dismisses a holder that is a source", detectByTest("testing/sim", "TestLyingNewcomerAndAnEmptiedHolderHideNoRecord"), []edit{
			{"rules/voting/faulty.go", "continuous = slices.DeleteFunc(continuous, s.isEntrant)", "continuous = slices.Clip(continuous)"},
		}},
	})
}
