package mutation

func init() {
	registerMutations("filesystem", []mutation{
		{"every filesystem reads its device", detectByTest("platform/vfs", "TestDeriveCapabilities"), []edit{
			{"platform/vfs/capabilities.go", "hasOneCache ||", "hasOneCache || true ||"},
		}},
		{"kept blocks count as a hole", detectByTest("platform/vfs", "TestDeriveCapabilities"), []edit{
			{"platform/vfs/capabilities.go", " && !measured.keepsPunchedBlocks", ""},
		}},
		{"cached read passes the disk check", detectByTest("storage/store", "TestCachedReadsAreNoEvidence"), []edit{
			{"storage/store/evidence.go", ", c.store.CheckDeviceReads())", ")"},
		}},
	})
}
