package mutation

func init() {
	registerMutations("expiredrequest", []mutation{
		{"a request waits for a permit beyond its deadline", detectByTest("testing/sim", "TestExpiredRequestIsNotReadFromDisk"), []edit{
			{"protocol/replica/parts.go", "cmp.Or(timeout, diskhealth.ReadQueueTimeout)", "cmp.Or(diskhealth.ReadQueueTimeout, timeout)"},
		}},
	})
}
