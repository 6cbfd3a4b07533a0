package mutation

func init() {
	registerMutations("archive", []mutation{
		{"every prover counts towards saved", detectByTest("sim", "TestUnconfirmedProverDoesNotMakeRecordSaved"), []edit{
			{"prune/check.go", "received.reply.MayGiveReceipt", "true"},
		}},
		{"a leave needs no administration token", detectByTest("gateway", "TestLeaveNeedsAdminToken"), []edit{
			{"gateway/access.go", "if !hasToken(r, p.adminToken) {", "if false {"},
		}},
		{"a second chain is valid", detectByTest("prunelog", "TestFetchAndVerifyNameNodeThatDiscardsItsLog"), []edit{
			{"prunelog/chain.go", "v.chainStarts[position] = file.name", ""},
		}},
	})
}
