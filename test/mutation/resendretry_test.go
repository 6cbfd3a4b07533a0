package mutation

func init() {
	registerMutations("resendretry", []mutation{
		{"a whole copy prevents the retry of a write", detectByTest("sim", "TestWriteIsRetriedAfterAWholeCopy"), []edit{
			{"replication/write.go", "pendingResendCount == 0", "pendingResendCount < 0"},
		}},
	})
}
