package mutation

func init() {
	registerMutations("unnamed holder", []mutation{
		{"generation of another store counts", detectByTest("store", "TestBackupOfAReplacedStoreIsALoss"), []edit{{"store/generation.go", "g[uint32(earlier)] >= earlier", "slices.Max(append(slices.Collect(maps.Values(g)), 0)) >= earlier"}}},
		{"ID is reused after a rollback", detectByTest("store", "TestBackupFromBeforeARollbackIsALoss"), []edit{{"store/generation.go", "s.runtime.FillRandom(id[:])", ""}}},
		{"rewrite drops the saved generation", detectByTest("store", "TestMinGenerationSurvivesRestartsAndRewrites"), []edit{{"store/generation.go", " || uint32(generation) == uint32(minGeneration)", ""}}},
		{"upgraded store keeps generation zero", detectByTest("store", "TestBackupFromBeforeAnUpgradeIsALoss"), []edit{{"store/tombstones.go", " || generation == 0 && len(s.segments) > 0", ""}}},
	})
}
