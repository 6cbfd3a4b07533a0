package mutation

func init() {
	registerMutations("unnamed holder", []mutation{
		{"generation of another store counts", detectByTest("storage/store", "TestBackupOfAReplacedStoreIsALoss"), []edit{{"storage/store/catalog/generation.go", "g[uint32(earlier)] >= earlier", "slices.Max(append(slices.Collect(maps.Values(g)), 0)) >= earlier"}}},
		{"ID is reused after a rollback", detectByTest("storage/store", "TestBackupFromBeforeARollbackIsALoss"), []edit{{"storage/store/catalog/generation.go", "c.runtime.FillRandom(id[:])", ""}}},
		{"rewrite drops the saved generation", detectByTest("storage/store", "TestMinGenerationSurvivesRestartsAndRewrites"), []edit{{"storage/store/catalog/generation.go", " || uint32(generation) == uint32(minGeneration)", ""}}},
		{"upgraded store keeps generation zero", detectByTest("storage/store", "TestBackupFromBeforeAnUpgradeIsALoss"), []edit{{"storage/store/catalog/tombstones.go", " || generation == 0 && len(c.segments) > 0", ""}}},
	})
}
