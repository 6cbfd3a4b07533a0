package mutation

func init() {
	registerMutations("unnamed holder", []mutation{
		{"generation of another store counts", detectByTest("store", "TestBackupOfAReplacedStoreIsALoss"), []edit{{"store/generation.go", "generation>>32 == earlier>>32 && ", ""}}},
		{"upgraded store keeps generation zero", detectByTest("store", "TestBackupFromBeforeAnUpgradeIsALoss"), []edit{{"store/tombstones.go", " || generation == 0 && len(s.segments) > 0", ""}}},
	})
}
