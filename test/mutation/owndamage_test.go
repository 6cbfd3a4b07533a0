package mutation

func init() {
	registerMutations("own damage", []mutation{
		{"a lister that cannot supply a key accounts for evictions", detectByTest("voting", "TestSourceWithALostRecordAccountsForNoEviction"), []edit{
			{"voting/verdict.go", "= DiskSuspect, false, nil", "= DiskSuspect, r.HasHistory, nil"},
		}},
		{"a damaged holder among snapshots accounts for evictions", detectByTest("sim", "TestDamagedHolderAmongSnapshotsAccountsForNoEviction"), []edit{
			{"voting/verdict.go", "= DiskSuspect, false, nil", "= DiskSuspect, r.HasHistory, nil"},
		}},
		{"an asker with a damaged copy is intact", detectByTest("sim", "TestDamagedHolderKeepsItsEvictedHolders"), []edit{
			{"replication/reconcile.go", "sources[0].Report.MarkLostRecord()", ""},
		}},
		{"an entrant dismisses a holder that is a source", detectByTest("sim", "TestLyingNewcomerAndAnEmptiedHolderHideNoRecord"), []edit{
			{"voting/faulty.go", "continuous = slices.DeleteFunc(continuous, s.isEntrant)", ""},
		}},
	})
}
