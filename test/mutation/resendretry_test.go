package mutation

func init() {
	registerMutations("resendretry", []mutation{
		{"a whole copy prevents the retry of a write", detectByTest("testing/sim", "TestWriteIsRetriedAfterAWholeCopy"), []edit{
			{"protocol/coordinator/write.go", "pendingResendCount == 0", "pendingResendCount < 0"},
		}},
	})
}
