package mutation

func init() {
	const upgrade, registrars = "cli/authority/upgrade.go", "cli/authority/registrars.go"
	inUpgrade := detectByTest("cli/authority", "TestCheckUpgrade")
	inLedger := detectByTest("cli/authority", "TestRecoveryAccountsForInvitedMembers")
	registerMutations("authority checks", []mutation{
		{"an upgrade excludes outdated members", inUpgrade, []edit{{upgrade, "float64(outdatedCount) > maxOutdatedShare*float64(survey.MemberCount)", "false"}}},
		{"an upgrade needs no complete survey", inUpgrade, []edit{{upgrade, "survey.UnsurveyedCount > 0 || ", ""}}},
		{"an upgrade needs no write quorum", inUpgrade, []edit{{upgrade, "survey.MemberCount*quorum.Write", "0"}}},
		{"a registrar's count is ignored", inLedger, []edit{{registrars, "case missingCount > 0:", "case false:"}}},
		{"an emptied registrar accounts for its members", inLedger, []edit{{registrars, "case missingCount == 0:", "default:"}}},
		{"a silent registrar is ignored", inLedger, []edit{{registrars, "!slices.Contains(accounted, delegation.Subject)", "false"}}},
		{"an unlisted member is ignored", inLedger, []edit{{registrars, "if unlistedCount > 0 {", "if false {"}}},
		{"a logged member is ignored", detectByTest("cli/authority", "TestRecoverComparesTheLedgerWithNetworkLogs"), []edit{{registrars, "a.checkLoggedMembers(keys)", "nil"}}},
		{"a recovery skips the check of the ledger", detectByTest("cli/authority", "TestRecoverRefusals"), []edit{{"cli/authority/recover.go", "err != nil && !options.IsForced", "err != nil && false"}}},
	})
}
