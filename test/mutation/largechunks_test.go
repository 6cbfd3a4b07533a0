package mutation

func init() {
	registerMutations("largechunks", []mutation{
		{"a file reserves its read-ahead after its first byte", detectByTest("server/gateway", "TestFileReservesItsReadAheadBeforeItsFirstByte"), []edit{
			{"server/gateway/trees.go", "w.streamBytes.Store(size)", ""},
		}},
	})
}
