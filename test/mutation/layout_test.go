package mutation

func init() {
	registerMutations("layout", []mutation{
		{"a compaction truncates the last live block", detectByTest("storage/store", "TestFullStoreMigratesAcrossPowerLosses"), []edit{
			{"storage/store/compaction/reclaim.go", "vfs.RoundUp(int64(dead[len(dead)-1].Start))", "vfs.RoundDown(int64(dead[len(dead)-1].Start))"},
		}},
		{"the footer cache outlives a new footer", detectByTest("storage/store", "TestNewFooterRemovesTheFooterCache"), []edit{
			{"storage/store/recovery/loader.go", "l.removeFooterCache()", "error(nil)"},
		}},
	})
}
