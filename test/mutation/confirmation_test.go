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
			{"protocol/membership/pushhandler.go", "h.state.SaveChanges()", "error(nil)"},
		}},
		{"grant before the confirmation", detectByTest("testing/sim", "TestNewcomerServesOnNoPanelUntilConfirmed"), []edit{
			{"protocol/membership/grantor.go", " && !localState.IsActivationUnconfirmed", ""},
		}},
		{"eviction vote before the confirmation", detectByTest("testing/sim", "TestNewcomerServesOnNoPanelUntilConfirmed"), []edit{
			{"protocol/membership/evictionvote.go", "localState.IsActivationUnconfirmed || ", ""},
		}},
		{"eviction vote just after the confirmation", detectByTest("testing/sim", "TestNewcomerServesOnNoPanelUntilConfirmed"), []edit{
			{"protocol/membership/evictionvote.go", " || now < v.confirmation.abstainingUntil", ""},
		}},
		{"a retry discards the confirmations", detectByTest("protocol/membership", "TestConfirmationsOfSeveralRoundsAddUp"), []edit{
			{"protocol/membership/confirmation.go", "if r == nil || ", "if true || "},
		}},
		{"retries block evictions", detectByTest("testing/sim", "TestHeavyChurnBlocksNoEviction"), []edit{
			{"protocol/membership/confirmation.go", "if r == nil || ", "if true || "},
		}},
		{"a reply confirms a later record", detectByTest("protocol/membership", "TestConfirmationsOfSeveralRoundsAddUp"), []edit{
			{"protocol/membership/confirmation.go", " || r.localState.Self != view.Self", ""},
		}},
		{"a reply outlasts the replier's record", detectByTest("protocol/membership", "TestConfirmationsOfSeveralRoundsAddUp"), []edit{
			{"protocol/membership/confirmation.go", " || replier != r.localState.GetMember(position)", ""},
		}},
		{"a reply counts without its panel", detectByTest("protocol/membership", "TestRepliesWithoutMergedPanelsCountInOneRound"), []edit{
			{"protocol/membership/confirmation.go", " || r.affected == nil && r.localState.IsActivationUnconfirmed", ""},
		}},
	})
}
