package mutation

func init() {
	const networkFile = "server/registrar/networkfile.go"
	byInvitation := detectByTest("server/registrar", "TestInvitedNodeGetsWhatDecidesAReceipt")
	registerMutations("delegated roles", []mutation{
		{"a later head replaces a pending one", detectByTest("server/notary", "TestHeadOfAForkReplacesNoAcceptedHead"), []edit{
			{"server/notary/pendingheads.go", "len(heads)-maxPendingHeadCount", "len(heads)-1"},
		}},
		{"a registrar forgets a late starter", detectByTest("server/registrar", "TestLateStartersTakeDistinctGaps"), []edit{
			{"server/registrar/issue.go", "age < maxPendingAge", "age < placement.PendingPeriod"},
		}},
		{"an invited node lacks revoked notaries", byInvitation, []edit{{networkFile, ", statements.List(identity.KindNotaryRevocation)", ""}}},
		{"an abridged network file verifies receipts", byInvitation, []edit{{"core/receipt/file.go", "if network.IsAbridged {", "if false {"}}},
	})
}
