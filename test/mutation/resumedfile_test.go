package mutation

func init() {
	registerMutations("resumed file", []mutation{
		{"a present file keeps its leftovers", detectByTest("cli/archive", "TestRerunRemovesTheLeftoverOfAPresentFile"), []edit{
			{"storage/tree/export.go", "x.output.RemoveLeftovers(name)", ""},
		}},
		{"a restored file keeps its leftovers", detectByTest("cli/archive", "TestRerunRemovesTheLeftoverOfAPresentFile"), []edit{
			{"cli/archive/restore.go", "r.output.RemoveLeftovers(path)", ""},
		}},
	})
}
