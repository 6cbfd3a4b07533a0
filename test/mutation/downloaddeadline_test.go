package mutation

func init() {
	registerMutations("downloaddeadline", []mutation{
		{"a late download is reported as an outage", detectByTest("testing/sim", "TestLargeReadErrorAtDeadline/slow link"), []edit{
			{"protocol/coordinator/download.go", "r.isDownloadLate = true", "r.isDownloadLate = false"},
		}},
	})
}
