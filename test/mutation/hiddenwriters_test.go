package mutation

func init() {
	const input = "platform/inputfile/inputfile.go"
	registerMutations("hiddenwriters", []mutation{
		{"the timestamps of tmpfs are trusted", detectByTest("platform/inputfile", "TestWriteToALongMappedPageIsDetected/memory"), []edit{
			{input, "r.class == FilesystemTimestamped && ", ""},
		}},
		{"a lease on a shared filesystem excludes writers", detectByTest("server/denylist", "TestOnlyALocalLeaseExcludesWriters"), []edit{
			{"server/denylist/writers_linux.go", " && class != inputfile.FilesystemShared", ""},
		}},
		{"a replaced denylist is current", detectByTest("server/denylist", "TestReplacementBehindAMountIsReported"), []edit{
			{"server/denylist/file.go", "if version.isUnlinked {", "if false {"},
		}},
		{"a checksum that is no record is accepted", detectByTest("server/denylist", "TestChecksumThatIsNoRecordIsReported"), []edit{
			{"server/denylist/checksums.go", "hasIneffective || !isEffective", "hasIneffective"},
		}},
		{"the imported copy of a listed record is ignored", detectByTest("server/denylist", "TestChecksumOfARecordThatIsAlsoImportedIsReported"), []edit{
			{"server/denylist/checksums.go", "len(data) <= tree.ChunkBytes", "len(data) >= 0"},
		}},
		{"a read-only access log is a disk fault", detectByTest("server/daemon", "TestReadOnlyAccessLogIsADiskFaultOnlyWithTheDataDirectory"), []edit{
			{"server/daemon/access.go", " && errors.Is(dataErr, syscall.EROFS)", ""},
		}},
	})
}
