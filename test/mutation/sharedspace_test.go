package mutation

func init() {
	registerMutations("shared space", []mutation{
		{"each node counts all free space", detectByTest("server/monitor", "TestNodesOnOneFilesystemCountItsFreeSpaceOnce"), []edit{
			{"server/health/filesystems.go", "*shared.freeBytes/shared.claimedBytes", ""},
		}},
	})
}
