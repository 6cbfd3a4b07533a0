package mutation

func init() {
	registerMutations("eviction", []mutation{
		{"three reporters outweigh the panel", detectByTest("protocol/membership", "TestThreeMembersCannotForgeAnEviction"), []edit{
			{"rules/lease/dispute.go", " && t.AgreeingCount > t.ObjectingCount+t.SilentCount", ""},
		}},
		{"returners outvote their evictions", detectByTest("protocol/membership", "TestReturnersDoNotOutvoteTheirEvictions"), []edit{
			{"rules/lease/dispute.go", " || t.AgreeingCount >= quorum.OverOneThird(quorum.PanelSize)", ""},
		}},
		{"cut-off member counts no signers", detectByTest("protocol/membership", "TestHalfOfAPanelCannotDeceiveACutOffMember"), []edit{
			{"rules/lease/dispute.go", "t.ObjectingCount+t.SilentCount", "t.ObjectingCount"},
		}},
		{"signers are not on the panel that they sign for", detectByTest("protocol/membership", "TestHalfOfAPanelCannotDeceiveACutOffMember"), []edit{
			{"rules/lease/dispute.go", "2*t.NonSignerCount, ", ""},
		}},
		{"stolen key signs a disputed eviction", detectByTest("protocol/membership", "TestStolenKeySignsNoDisputedEviction"), []edit{
			{"protocol/membership/signers.go", " && !r.directory.IsKeyStolen(key)", ""},
		}},
		{"six members outweigh the panel without signatures", detectByTest("protocol/membership", "TestSixMembersCannotForgeAnEviction"), []edit{
			{"rules/lease/dispute.go", "t.SignerCount >= t.countRequiredSigners()", "true"},
		}},
		{"one signer counts twice", detectByTest("protocol/membership", "TestSixMembersCannotForgeAnEviction"), []edit{
			{"protocol/membership/signers.go", " && !isCounted[key]", ""},
		}},
		{"signer needs no valid certificate", detectByTest("protocol/membership", "TestSixMembersCannotForgeAnEviction"), []edit{
			{"protocol/membership/signers.go", "member.Certificate.Verify(r.network.Authority) == nil", "true"},
		}},
		{"returners fetch no signers", detectByTest("protocol/membership", "TestReturnersDoNotOutvoteTheirEvictions"), []edit{
			{"protocol/membership/signers.go", "r.fetchSignerKeys(reporter, signers, keys)", "_ = reporter"},
		}},
		{"superseded eviction needs no catch-up", detectByTest("protocol/membership", "TestReturnersWithLeasesCatchUp"), []edit{
			{"protocol/membership/dispute.go", "tallies[0].IsCredible()", "tallies == nil"},
		}},
		{"contested eviction is never superseded", detectByTest("protocol/membership", "TestThreeMembersCannotForgeAnEviction"), []edit{
			{"protocol/membership/evictionvote.go", "v.disputes.supersedeEviction(request.Incarnation)", ""},
		}},
		{"any votes against a departed member", detectByTest("protocol/membership", "TestForgedVotesDoNotEnterTheRecordOfADepartedMember"), []edit{
			{"protocol/membership/dispute.go", "signers, voteCount := localState", "if known != nil && !known.IsPresent() {\nreturn nil\n}\nsigners, voteCount := localState"},
		}},
		{"polls reserve nothing", detectByTest("protocol/membership", "TestConcurrentEvictionsDoNotSplitTheSigners"), []edit{
			{"protocol/membership/evictionvote.go", "now.Add(reservationTimeout)", "now"},
		}},
		{"failed polls keep their reservations", detectByTest("protocol/membership", "TestCanceledPollReleasesItsReservation"), []edit{
			{"protocol/membership/evictionvote.go", "v.reservations.Cancel(collectorKey, request.Position)", ""},
		}},
	})
}
