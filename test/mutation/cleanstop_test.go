package mutation

func init() {
	registerMutations("clean stop", []mutation{
		{"catalog is not flushed", detectByTest("sim", "TestCleanStopCatalogsTheLastUpload"), []edit{
			{"node/node.go", "_ = n.store.FlushCatalog()", ""},
		}},
	})
}
