package mutation

func init() {
	registerMutations("confirmation", []mutation{
		{"receipt with 3 unaware members", detectByTest("sim", "TestNewcomerGivesNoReceiptUntilConfirmed"), []edit{
			{"membership/confirmation.go", "if len(unaware) > ", "if len(unaware)-1 > "},
		}},
		{"restart confirms a take-over", detectByTest("sim", "TestNewcomerGivesNoReceiptUntilConfirmed"), []edit{
			{"membership/service.go", " Unconfirmed: saved.Unconfirmed,", ""},
		}},
		{"confirmation is not saved", detectByTest("sim", "TestConfirmationIsDurable"), []edit{
			{"membership/gossip.go", "s.state.saveChanges()", "error(nil)"},
		}},
		{"grant before the confirmation", detectByTest("sim", "TestNewcomerServesOnNoPanelUntilConfirmed"), []edit{
			{"membership/lease.go", " && !standing.IsActivationUnconfirmed", ""},
		}},
		{"eviction vote before the confirmation", detectByTest("sim", "TestNewcomerServesOnNoPanelUntilConfirmed"), []edit{
			{"membership/eviction.go", "standing.IsActivationUnconfirmed || ", ""},
		}},
		{"eviction vote just after the confirmation", detectByTest("sim", "TestNewcomerServesOnNoPanelUntilConfirmed"), []edit{
			{"membership/eviction.go", " || now < s.confirmation.abstainingUntil", ""},
		}},
	})
}
