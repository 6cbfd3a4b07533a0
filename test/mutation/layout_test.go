package mutation

func init() {
	registerMutations("layout", []mutation{
		{"a compaction truncates the last live block", detectByTest("storage/store", "TestFullStoreMigratesAcrossPowerLosses"), []edit{
			{"storage/store/reclaim.go", "vfs.RoundUp(int64(dead[len(dead)-1].start))", "vfs.RoundDown(int64(dead[len(dead)-1].start))"},
		}},
		{"the footer cache outlives a new footer", detectByTest("storage/store", "TestNewFooterRemovesTheFooterCache"), []edit{
			{"storage/store/loader.go", "l.removeFooterCache()", "error(nil)"},
		}},
	})
}
