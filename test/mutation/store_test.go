package mutation

func init() {
	const cacheTest = "TestPageCacheHidesNoBadBlock/"
	registerMutations("store", []mutation{
		{"proof from the page cache", detectByTest("store", cacheTest+"proof"), []edit{
			{"store/batch.go", "s.readChunks(keys, checkDevice, visit)", "s.readChunks(keys, checkPath, visit)"},
		}},
		{"duplicate receipt from the page cache", detectByTest("store", cacheTest+"duplicate receipt"), []edit{
			{"store/put.go", "checkDevice", "checkPath"},
		}},
		{"scrub from the page cache", detectByTest("store", cacheTest+"scrub"), []edit{
			{"store/verify.go", "small, checkDevice", "small, checkPath"},
		}},
	})
}
