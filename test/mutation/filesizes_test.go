package mutation

func init() {
	registerMutations("filesizes", []mutation{
		{"a block may differ from the size that its parent declares", detectByTest("storage/tree", "TestFileWithAWrongSizeFailsBeforeAnyWrongByte"), []edit{
			{"storage/tree/unixfs.go", "if actualSize != c.size && c.size != unknownSize {", "if actualSize > 1<<62 {"},
		}},
		{"the blocks after the last byte are not read", detectByTest("storage/tree", "TestFileWithAWrongSizeFailsBeforeAnyWrongByte"), []edit{
			{"storage/tree/file.go", "offset+int64(count) == c.frames[0].size {", "false {"},
		}},
		{"children of unknown size may be short", detectByTest("storage/tree", "TestFileWithAWrongSizeFailsBeforeAnyWrongByte"), []edit{
			{"storage/tree/file.go", "frame.sizeErr != nil && childOffset != frame.endOffset", "false"},
		}},
		{"a child of unknown size is skipped", detectByTest("storage/tree", "TestStoredFileWithOnlyARightTotalIsRead"), []edit{
			{"storage/tree/file.go", "child.size != unknownSize && ", ""},
		}},
		{"surplus blocksizes are decoded", detectByTest("storage/tree", "TestSurplusBlockSizesAreNotDecoded"), []edit{
			{"storage/tree/unixfs.go", "if sizeCount > linkCount+maxSurplusSizeCount {", "if false {"},
		}},
	})
}
