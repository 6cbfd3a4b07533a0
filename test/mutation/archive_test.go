package mutation

func init() {
	registerMutations("archive", []mutation{
		{"every prover counts towards saved", detectByTest("testing/sim", "TestUnconfirmedProverDoesNotMakeRecordSaved"), []edit{
			{"protocol/prune/check.go", "reply.MayGiveReceipt.Get(index)", "true"},
		}},
		{"a part of a file matches a receipt", detectByTest("cli/archive", "TestPartOfAFileDoesNotMatchAReceipt"), []edit{
			{"cli/archive/receiptverify.go", "if !isEntry[id] {", "if isEntry == nil {"},
		}},
		{"a leave needs no administration token", detectByTest("server/gateway", "TestLeaveNeedsAdminToken"), []edit{
			{"server/gateway/access.go", "if !hasToken(r, p.adminToken) {", "if false {"},
		}},
		{"a second chain is valid", detectByTest("cli/logaudit", "TestFetchAndVerifyNameNodeThatDiscardsItsLog"), []edit{
			{"storage/prunelog/chain.go", "return !s.isHandedOver &&", "return false &&"},
		}},
	})
}
