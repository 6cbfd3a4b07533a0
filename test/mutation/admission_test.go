package mutation

func init() {
	registerMutations("admission", []mutation{
		{"position without the public key", detectByTest("authority", "TestOldBackupIssuesDistinctPositions"), []edit{
			{"authority/admit.go", "copy(position[balancedPrefixSize:], applicant.PublicKey[:])", ""},
		}},
		{"revocation restored without its signature", detectByTest("authority", "TestLedgerIsRebuiltFromMembers"), []edit{
			{"authority/ledger.go", "revocation.Signature == member.RevocationSignature", "true"},
		}},
		{"no verification of ring prefixes", detectByTest("identity", "TestSignaturesCoverRingPrefixes"), []edit{
			{"identity/certificate.go", "c != c.WithoutRings() &&", "false &&"},
		}},
		{"logged group of another ring", detectByTest("prunelog", "TestVerifiersCheckRings/member of another ring"), []edit{
			{"prunelog/rings.go", "index < quorum.GroupSize &&", "false &&"},
		}},
	})
}
