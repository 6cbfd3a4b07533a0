package mutation

func init() {
	registerMutations("exportoutput", []mutation{
		{"a locked temporary file is a leftover", detectByTest("platform/outputfile", "TestSecondWriterKeepsTheTemporaryFileOfTheFirst"), []edit{
			{"platform/outputfile/directory.go", "if !errors.Is(lockFile(file), syscall.EWOULDBLOCK) {", "if true {"},
		}},
		{"a failed sync concerns only its own batch", detectByTest("platform/outputfile", "TestFailedSyncFailsEveryFileWrittenBeforeItsEnd"), []edit{
			{"platform/outputfile/syncer_linux.go", "s.failure.Store(&err)", ""},
		}},
		{"a small file of another run is a failure", detectByTest("cli/archive", "TestRunsThatShareAnOutputDirectorySucceed"), []edit{
			{"storage/tree/export.go", "if !outputfile.IsConflict(err) {", "if true {"},
		}},
		{"an existing entry stops an export", detectByTest("cli/archive", "TestExportContinuesPastEntriesWithOtherContent"), []edit{
			{"cli/archive/absent.go", "fs.ErrExist, ", ""},
		}},
	})
}
