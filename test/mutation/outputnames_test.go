package mutation

func init() {
	const output = "platform/outputfile"
	detectByClose := detectByTest(output, "TestCloseSyncsEveryName")
	registerMutations("outputnames", []mutation{
		{"names are not synced", detectByClose, []edit{{output + "/directory.go", "err := d.syncNames()", "var err error"}}},
		{"the directory of a file is not synced", detectByClose, []edit{{output + "/directory.go", "d.markUnsynced(name)", ""}}},
		{"the path to the output is not synced", detectByClose, []edit{{output + "/syncnames.go", `path += "/.."`, `path += "/."`}}},
		{"a replaced name is not synced", detectByTest(output, "TestReplaceSyncsTheName"), []edit{
			{output + "/outputfile.go", `return syncOpened(root.OpenFile(".", directoryFlags, 0))`, "return nil"},
		}},
		{"directories with equivalent names are merged", detectByTest(output, "TestDirectoryUnderAnotherSpellingIsRefused"), []edit{
			{output + "/subdirectory.go", "; !isListed(names) {", "; false {"},
		}},
		{"an unsupported link stops an export", detectByTest("cli/archive", "TestOnlyTheFailureOfOneEntryIsSkipped"), []edit{
			{"cli/archive/absent.go", "errors.ErrUnsupported, ", ""},
		}},
	})
}
