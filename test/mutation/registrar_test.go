package mutation

func init() {
	const service, ledger = "server/registrar/service.go", "server/registrar/ledger.go"
	singleUse := detectByTest("server/registrar", "TestInvitationAdmitsOneKeyUntilItExpires")
	crash := detectByTest("server/registrar", "TestAdmissionSurvivesACrashAtEveryStep")
	void := detectByTest("protocol/membership", "TestVoidCertificateGetsNoLeaseAndNoEntry")
	registerMutations("registrar", []mutation{
		{"code works twice", singleUse, []edit{{service, "case state.certificate != nil:", "case false:"}}},
		{"code never expires", singleUse, []edit{{service, "Unix() > state.ExpiresAt", "Unix() < 0"}}},
		{"altered ticket", singleUse, []edit{{ledger, " || invitation.TicketHash != state.ticketHash", ""}}},
		{"unsynced admission", crash, []edit{{"server/registrar/slotfile.go", "err = f.file.Sync()", "err = nil"}}},
		{"interrupted admission uses the code", crash, []edit{{ledger, " && admission.TicketHash == state.ticketHash", ""}}},
		{"lease for a void certificate", void, []edit{{"protocol/membership/grantor.go", " && g.checkNotVoid(known.Member, nil) == nil", ""}}},
		{"void certificate enters the table", void, []edit{{"protocol/membership/merge.go", ", m.checkNotVoid(&member, known)", ""}}},
		{"void certificate removes a member", void, []edit{{"protocol/membership/context.go", "known != nil &&", "false &&"}}},
	})
}
