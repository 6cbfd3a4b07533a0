package mutation

func init() {
	registerMutations("clean stop", []mutation{
		{"catalog is not flushed", detectByTest("testing/sim", "TestCleanStopCatalogsTheLastUpload"), []edit{
			{"server/node/node.go", "_ = n.store.FlushCatalog()", ""},
		}},
	})
}
