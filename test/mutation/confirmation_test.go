package mutation

func init() {
	registerMutations("confirmation", []mutation{
		{"receipt with 3 unaware members", detectByTest("protocol/membership", "TestCellIsUnconfirmedUntilTheFifthReply"), []edit{
			{"protocol/membership/confirmation.go", "if len(unaware) > ", "if len(unaware)-1 > "},
			{"protocol/membership/confirmation.go", "cell.Range, len(unaware))", "cell.Range, len(unaware)-1)"},
		}},
		{"restart confirms a take-over", detectByTest("testing/sim", "TestNewcomerGivesNoReceiptUntilConfirmed"), []edit{
			{"protocol/membership/service.go", " Unconfirmed: saved.Unconfirmed,", ""},
		}},
		{"confirmation is not saved", detectByTest("testing/sim", "TestConfirmationIsDurable"), []edit{
			{"protocol/membership/gossip.go", "s.state.saveChanges()", "error(nil)"},
		}},
		{"grant before the confirmation", detectByTest("testing/sim", "TestNewcomerServesOnNoPanelUntilConfirmed"), []edit{
			{"protocol/membership/lease.go", " && !standing.IsActivationUnconfirmed", ""},
		}},
		{"eviction vote before the confirmation", detectByTest("testing/sim", "TestNewcomerServesOnNoPanelUntilConfirmed"), []edit{
			{"protocol/membership/eviction.go", "standing.IsActivationUnconfirmed || ", ""},
		}},
		{"eviction vote just after the confirmation", detectByTest("testing/sim", "TestNewcomerServesOnNoPanelUntilConfirmed"), []edit{
			{"protocol/membership/eviction.go", " || now < s.confirmation.abstainingUntil", ""},
		}},
	})
}
