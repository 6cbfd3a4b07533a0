package mutation

func init() {
	registerMutations("archive", []mutation{
		{"every prover counts towards saved", detectByTest("sim", "TestUnconfirmedProverDoesNotMakeRecordSaved"), []edit{
			{"prune/round.go", "if reply.MayGiveReceipt {", "if true {"},
		}},
	})
}
