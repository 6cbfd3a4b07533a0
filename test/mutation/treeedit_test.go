package mutation

func init() {
	detectByWithheld := detectByTest("cli/archive", "TestWithheldEntriesLeaveTheReceiptAndTheMirror")
	detectByParent := detectByTest("cli/archive", "TestParentReceiptMustBeAbleToSupportTheNewOne")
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
		{"an update removes a local change of a withheld entry", detectByWithheld, []edit{{"storage/tree/update.go", "err != nil || localCID != change.Old.CID", "err != nil"}}},
		{"an update keeps a withheld entry", detectByWithheld, []edit{{"storage/tree/update.go", ", AcceptsUnreadOld: options.IsWithheld", ""}}},
		{"a withheld entry prevents a receipt", detectByWithheld, []edit{{"storage/tree/diff.go", "func(error) error { return ctx.Err() }", "nil"}}},
		{"an update removes a file that the network has lost", detectByTest("cli/archive", "TestUpdateKeepsAFileThatTheNetworkHasLost"), []edit{
			{"cli/archive/export.go", "errors.Is(err, client.ErrWithheld)", "err != nil"},
		}},
		{"an update replaces a mirror by a file", detectByTest("cli/archive", "TestUpdateDoesNotReplaceAMirrorByOneFile"), []edit{
			{"cli/archive/export.go", "(old.Kind == tree.KindDirectory) != (entry.Kind == tree.KindDirectory)", "false"},
		}},
		{"a parent receipt may be incomplete", detectByParent, []edit{{"cli/archive/receiptparent.go", "} else if hasAncestor {", "} else if hasAncestor || true {"}}},
		{"a parent receipt may be from another network", detectByParent, []edit{{"cli/archive/receipt.go", "w.parent.network != document.Network", "false"}}},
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
