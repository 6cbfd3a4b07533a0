package mutation

func init() {
	registerMutations("downloaddeadline", []mutation{
		{"a late download is reported as an outage", detectByTest("sim", "TestLargeReadErrorAtDeadline/slow link"), []edit{
			{"replication/download.go", "r.isDownloadLate = true", "r.isDownloadLate = false"},
		}},
	})
}
