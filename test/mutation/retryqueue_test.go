package mutation

func init() {
	registerMutations("retryqueue", []mutation{
		{"a batch write waits for a stalled group", detectByTest("testing/sim", "TestStalledGroupDelaysNoOtherRecordOfItsBatch"), []edit{
			{"protocol/coordinator/writebatch.go", "if hasSavedRecord {", "if hasSavedRecord && false {"},
		}},
		{"receipts wait for a stalled group", detectByTest("testing/sim", "TestStalledGroupDelaysNoOtherRecordOfItsBatch"), []edit{
			{"protocol/attest/collector.go", "pending = slices.DeleteFunc(pending, c.isStalled)", ""},
		}},
	})
}
