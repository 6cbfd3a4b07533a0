package mutation

func init() {
	const lostNotaries, networkFile = "cli/authority/lostnotaries.go", "server/registrar/networkfile.go"
	byRecovery := detectByTest("cli/authority", "TestRecoveryKeepsTheCountersignaturesOfLostNotaries")
	byInvitation := detectByTest("server/registrar", "TestInvitedNodeGetsWhatDecidesAReceipt")
	registerMutations("delegated roles", []mutation{
		{"a later head replaces a pending one", detectByTest("server/notary", "TestHeadOfAForkReplacesNoAcceptedHead"), []edit{
			{"server/notary/pendingheads.go", "len(heads)-maxPendingHeadCount", "len(heads)-1"},
		}},
		{"a registrar forgets a late starter", detectByTest("server/registrar", "TestLateStartersTakeDistinctGaps"), []edit{
			{"server/registrar/issue.go", "age < maxPendingAge", "age < placement.PendingPeriod"},
		}},
		{"a plain revocation supersedes a voiding", detectByTest("cli/authority", "TestRestoredAuthorityUndoesNoVoiding"), []edit{
			{"core/identity/statement.go", "a.isVoiding() != b.isVoiding()", "false"},
		}},
		{"a recovery ends countersignatures", byRecovery, []edit{{lostNotaries, "if len(lost) == 0 {", "if true {"}}},
		{"a lost notary counts without a recovery", byRecovery, []edit{{lostNotaries, "slices.Contains(recovery.Others, revocation.Position())", "recovery != nil"}}},
		{"a revoked notary counts again once it is lost", byRecovery, []edit{{lostNotaries, " || !slices.Contains(countersigners, revocation.Certificate.PublicKey)", " || countersigners == nil"}}},
		{"a lost notary counts with a stolen key", byRecovery, []edit{{"core/identity/notaries.go", " || revocation.GetRevocationKind() != RevocationLost", ""}}},
		{"an invited node lacks revoked notaries", byInvitation, []edit{{networkFile, "statements.List(identity.KindNotaryRevocation), ", ""}}},
		{"an abridged network file verifies receipts", byInvitation, []edit{{"core/receipt/file.go", "if network.IsAbridged {", "if false {"}}},
	})
}
