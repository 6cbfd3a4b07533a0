package mutation

func init() {
	certificates := detectByTest("core/identity", "TestVerifyCertificateWithTerms")
	statements := detectByTest("core/identity", "TestVerifyStatement")
	registerMutations("delegation", []mutation{
		{"unsigned terms", certificates, []edit{{"core/identity/certificate.go", ", []byte(c.Terms))", ")"}}},
		{"unverified delegation", certificates, []edit{{"core/identity/certificate.go", "fields.Delegation.Verify(authority),", ""}}},
		{"notary admits", certificates, []edit{{"core/identity/delegation.go", "case d.Role != RoleRegistrar:", "case false:"}}},
		{"no expiry", certificates, []edit{{"core/identity/delegation.go", "case d.IsExpired(issuedAt):", "case false:"}}},
		{"no admission limit", certificates, []edit{{"core/identity/delegation.go", " || serial > d.LastSerial", ""}}},
		{"registrar signs any kind", statements, []edit{{"core/identity/statement.go", "s.Kind < FirstDelegatedKind || ", ""}}},
		{"registrar signs for another", statements, []edit{{"core/identity/statement.go", " || s.Subject != signer", ""}}},
	})
}
