package mutation

func init() {
	registerMutations("importchecks", []mutation{
		{"a recent file is not read twice", detectByTest("platform/inputfile", "TestReaderFailsOnlyIfTheContentChanges"), []edit{
			{"platform/inputfile/inputfile.go", "result == verdictUndecided && isEnd {", "false {"},
		}},
		{"put ignores a change of its file", detectByTest("cli/archive", "TestChangingFileIsNotSaved"), []edit{
			{"cli/archive/put.go", "io.LimitReader(inputfile.NewReader(file),", "io.LimitReader([]io.Reader{file, inputfile.NewReader(file)}[0],"},
		}},
		{"any file may be overwritten", detectByTest("cli/archive", "TestManifestReplacesOnlyAnEarlierOneAfterSuccess"), []edit{
			{"platform/outputfile/outputfile.go", "if isOwnOutput == nil || !isOwnOutput(file) {", "if false {"},
		}},
		{"the blocks of a parent count as saved", detectByTest("cli/archive", "TestImportSendsTheUnsavedBlocksOfItsParent"), []edit{
			{"cli/archive/uploader.go", "item.wasSaved = isSaved[index];", "item.wasSaved = isSaved[index] || u.isProbablySaved[item.Key];"},
		}},
		{"a CAR file may end within a block", detectByTest("storage/tree", "TestTruncatedCARIsRefusedWithoutLinks"), []edit{
			{"storage/tree/carimport.go", "s.offset != sectionOffset || ", ""},
		}},
		{"the sizes of a file in a CAR file are not compared", detectByTest("storage/tree", "TestImportCARAcceptsAFileOnlyIfAllItsSizesAgree"), []edit{
			{"storage/tree/carcheck.go", "child.checkSize(below.size), ", ""},
		}},
	})
}
