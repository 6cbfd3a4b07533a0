package mutation

func init() {
	registerMutations("batchtimeout", []mutation{
		{"a batch write starts a second timeout", detectByTest("testing/sim", "TestBatchWriteEndsWithinTheRequestTimeout"), []edit{
			{"protocol/coordinator/writebatch.go", "s.writeRecord(write.Record, deadline)", "s.writeRecord(write.Record, max(deadline, s.Runtime.Now().Add(RequestTimeout)))"},
		}},
		{"a batch read starts a second timeout", detectByTest("testing/sim", "TestBatchReadEndsWithinTheRequestTimeout"), []edit{
			{"protocol/coordinator/readbatch.go", "size) }, startedAt)", "size) }, max(startedAt, s.Runtime.Now()))"},
		}},
		{"a receipt starts a second timeout", detectByTest("server/gateway", "TestUploadAndReceiptShareOneTimeout"), []edit{
			{"server/gateway/receipts.go", "time.Until(deadline)", "api.RequestTimeout"},
		}},
	})
}
