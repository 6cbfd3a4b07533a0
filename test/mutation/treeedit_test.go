package mutation

func init() {
	registerMutations("tree edit", []mutation{
		{"an update replaces a local change", detectByTest("storage/tree", "TestUpdateKeepsLocalChanges"), []edit{
			{"storage/tree/update.go", "if err == nil && !isEqual {", "if err == nil && !isEqual && false {"},
		}},
		{"an update follows a symbolic link", detectByTest("storage/tree", "TestUpdateKeepsLocalChanges"), []edit{
			{"storage/tree/update.go", "return fs.SkipDir", "return nil"},
		}},
		{"an update replaces a file that changed meanwhile", detectByTest("storage/tree", "TestUpdateKeepsAFileThatChangesDuringItsDownload"), []edit{
			{"platform/outputfile/update.go", "cmp.Or(writeErr, d.checkUnchanged(name, expected))", "cmp.Or(writeErr)"},
		}},
		{"a file replaces a directory", detectByTest("storage/tree", "TestImportIntoTargets"), []edit{
			{"storage/tree/editor.go", "err == nil && kind == KindDirectory", "err == nil && kind == KindDirectory && false"},
		}},
		{"a small directory stays sharded", detectByTest("storage/tree", "TestRandomEditsMatchAFullImport"), []edit{
			{"storage/tree/shard.go", "*d = sample", "_ = sample"},
		}},
		{"an absent path is removed", detectByTest("storage/tree", "TestRemoveStoresNothingUnlessEveryPathExists"), []edit{
			{"storage/tree/edit.go", "if err == nil && !link.CID.Defined() {", "if err == nil && !link.CID.Defined() && false {"},
		}},
		{"a shard may have a misplaced name", detectByTest("storage/tree", "FuzzDecodeShard"), []edit{
			{"storage/tree/shard.go", " && strings.HasPrefix(hash, link.hashPrefix)", ""},
		}},
		{"a receipt with a parent needs no other block", detectByTest("cli/archive", "TestNightlyEditsWithReceiptsAndMirror"), []edit{
			{"core/receipt/file.go", "tree, err := file.verifyTree(root)", "tree, err := file.verifyTree(root)\nif parentByRoot[root] != \"\" {\nerr = nil\n}"},
		}},
	})
}
