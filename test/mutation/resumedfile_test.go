package mutation

func init() {
	registerMutations("resumed file", []mutation{
		{"a present file keeps its leftovers", detectByTest("cli/archive", "TestRerunRemovesTheLeftoverOfAPresentFile"), []edit{
			{"storage/tree/export.go", "x.output.RemoveLeftovers(name)", ""},
		}},
		{"an exported entry is a leftover", detectByTest("cli/archive", "TestArchivedFileIsNoLeftover"), []edit{
			{"storage/tree/export.go", "x.output.KeepName(path.Join(name, link.Name))", "_ = link"},
		}},
		{"a restored entry is a leftover", detectByTest("cli/archive", "TestArchivedFileIsNoLeftover"), []edit{
			{"cli/archive/restore.go", "output.KeepName(outputPath)", ""},
		}},
		{"skipped content earns credit", detectByTest("storage/tree", "TestSeekPastChildrenOfUnknownSizeIsBounded"), []edit{
			{"storage/tree/file.go", "child.size == unknownSize && len(c.data) > 0", "false"},
		}},
		{"a parent saves no upload", detectByTest("cli/archive", "TestImportSendsNoBlockOfASmallParent"), []edit{
			{"cli/archive/uploader.go", " || u.isProbablySaved[item.Key] {", " {"},
		}},
		{"a restored file keeps its leftovers", detectByTest("cli/archive", "TestRerunRemovesTheLeftoverOfAPresentFile"), []edit{
			{"cli/archive/restore.go", "r.output.RemoveLeftovers(path)", ""},
		}},
	})
}
