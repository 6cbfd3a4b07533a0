package mutation

func init() {
	const file = "protocol/replication/attempts.go"
	dated := detectByTest("protocol/replication", "TestKeptAnswerDatesTheComparisonBack")
	kept := detectByTest("protocol/replication", "TestOnlyFetchedAnswersFromOutsideTheGroupAreKept")
	registerMutations("keptanswers", []mutation{
		{"kept answer counts as new", dated, []edit{{file, "min(c.epoch, earlier.epoch)", "c.epoch"}}},
		{"kept answer outlasts a loss of records", dated, []edit{{file, " && !c.localState.Ledger.IsDistrustedSince(earlier.epoch)", ""}}},
		{"answer of the group is kept", kept, []edit{{file, "return c.cell.Group.Contains(result.member.Position())", "return false"}}},
		{"answer without its records is kept", kept, []edit{{file, " || !c.fetcher.hasEveryRecord()", ""}}},
		{"answer from before a confirmation is kept", kept, []edit{{file, " || c.localState.Unconfirmed.Overlaps(c.cell.Range)", ""}}},
		{"no answer is kept", detectByTest("testing/sim", "TestAnswersOfNearbyMembersAddUp"), []edit{{"protocol/replication/reconcile.go", "c.addKeptAnswers()", ""}}},
		{"failed comparison drops the kept answers", detectByTest("testing/sim", "TestAnswersOfNearbyMembersAddUp"), []edit{
			{file, "c.listKeptAnswers(c.findKeptAnswers())", "c.listKeptAnswers(nil)"},
		}},
		{"cell with responsive sources counts as blocked", detectByTest("testing/sim", "TestCellWithResponsiveSourcesKeepsANodeUnready"), []edit{
			{file, "-s.config.Client.CountResponsive(last.silent)", ""},
		}},
	})
}
