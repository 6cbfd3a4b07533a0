package mutation

func init() {
	registerMutations("layout", []mutation{
		{"a compaction truncates the last live block", detectByTest("store", "TestFullStoreMigratesAcrossPowerLosses"), []edit{
			{"store/reclaim.go", "vfs.RoundUp(int64(dead[len(dead)-1].start))", "vfs.RoundDown(int64(dead[len(dead)-1].start))"},
		}},
		{"the footer cache outlives a new footer", detectByTest("store", "TestNewFooterRemovesTheFooterCache"), []edit{
			{"store/recover.go", "l.removeFooterCache()", "error(nil)"},
		}},
	})
}
