package mutation

func init() {
	const authority = "cli/authority"
	registerMutations("authority mistakes", []mutation{
		{"an unused certificate is silent", detectByTest(authority, "TestUnusedCertificateExcludesNoRunningMember"), []edit{
			{"cli/authority/recoveryplan.go", "isKeyRunning[certificate.PublicKey] = true", "isKeyRunning[certificate.PublicKey] = false"},
		}},
		{"a revocation ignores other positions of its key", detectByTest(authority, "TestUnusedCertificateExcludesNoRunningMember"), []edit{
			{"cli/authority/revoke.go", "if !isRevoked[other.Position] && !isUnused(other) {", "if false {"},
		}},
		{"the ledger keeps its version", detectByTest(authority, "TestSavedLedgerIsRefusedByReleasesWithoutTerms"), []edit{
			{"cli/authority/ledger.go", "updated.Version = ledgerFormatVersion", ""},
		}},
		{"the ledger keeps a second certificate", detectByTest(authority, "TestTableRepairsTheLedger/issued again"), []edit{
			{"cli/authority/ledger.go", "isReissued := isListed &&", "isReissued := false &&"},
		}},
		{"a damaged certificate is used", detectByTest(authority, "TestTableRepairsTheLedger/without its terms"), []edit{
			{"cli/authority/ledger.go", "if err := certificate.Verify(a.network.Authority); err != nil {", "if err := error(nil); err != nil {"},
		}},
		{"an import drops a flag", detectByTest(authority, "TestImportKeepsBothFlagsOfARevocation"), []edit{
			{"cli/authority/ledger.go", "kind, revocationIndexes)", "kind, nil)"},
		}},
		{"a stolen registrar keeps its role", detectByTest(authority, "TestStolenRegistrarAdmitsNoFurtherMember"), []edit{
			{"cli/authority/registrars.go", "earlier != nil && len(earlier.Body) > 0", "earlier != nil"},
		}},
		{"a retired member is pending", detectByTest(authority, "TestOnlyKeysThatNeverStartedArePending"), []edit{
			{"cli/authority/admit.go", "isExpected[position] = false", "_ = position"},
		}},
		{"an unreadable file is written", detectByTest(authority, "TestUnreadableNetworkFileIsNotWritten"), []edit{
			{"platform/textfile/textfile.go", "'\\n'); int64(len(content)) > maxSize", "'\\n'); false"},
		}},
		{"an interrupted creation stays", detectByTest("server/datadir", "TestCreateReplacesOnlyAnInterruptedCreation/before the key"), []edit{
			{"server/datadir/unfinished.go", "slices.Backward(listUnfinishedEntries(path))", "[]string{}"},
		}},
		{"a restored key is replaced", detectByTest("server/datadir", "TestCreateReplacesOnlyAnInterruptedCreation/restored over a creation"), []edit{
			{"server/datadir/unfinished.go", "IsFor(key); !isNew {", "IsFor(key); !isNew && false {"},
		}},
		{"a recovery trusts members that ignore unlisted ones", detectByTest(authority, "TestRecoverRefusesAQuorumThatTakesTheLedgerForComplete"), []edit{
			{"cli/authority/recoveryplan.go", "case outdatedCount >= quorum.Write &&", "case outdatedCount > quorum.Write &&"},
		}},
		{"a revoked member that was not asked is silent", detectByTest(authority, "TestRevokedMemberThatWasNotAskedIsNotSilent"), []edit{
			{"cli/authority/recoveryplan.go", "case !isRunning && isHandingOver[position]:", "case false:"},
		}},
	})
}
