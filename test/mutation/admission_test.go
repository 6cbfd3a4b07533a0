package mutation

func init() {
	registerMutations("admission", []mutation{
		{"position without the public key", detectByTest("cli/authority", "TestOldBackupIssuesDistinctPositions"), []edit{
			{"core/placement/layout.go", ".WithOwner(newcomer.PublicKey)", ""},
		}},
		{"revocation restored without its signature", detectByTest("cli/authority", "TestLedgerIsRebuiltFromMembers"), []edit{
			{"cli/authority/revoke.go", "identity.NewRevocation(a.key, certificate, kind).Signature == signature", "true"},
		}},
		{"no verification of ring prefixes", detectByTest("core/identity", "TestSignaturesCoverRingPrefixes"), []edit{
			{"core/identity/certificate.go", "c != c.WithoutRings() &&", "false &&"},
		}},
		{"logged group of another ring", detectByTest("storage/prunelog", "TestVerifiersCheckRings/member of another ring"), []edit{
			{"storage/prunelog/rings.go", "index < quorum.GroupSize &&", "false &&"},
		}},
	})
}
