package mutation

func init() {
	registerMutations("eviction", []mutation{
		{"three reporters outweigh the panel", detectByTest("protocol/membership", "TestThreeMembersCannotForgeAnEviction"), []edit{
			{"rules/lease/dispute.go", " && t.AgreeingCount > t.ObjectingCount", ""},
		}},
		{"returners outvote their evictions", detectByTest("protocol/membership", "TestReturnersDoNotOutvoteTheirEvictions"), []edit{
			{"rules/lease/dispute.go", "t.isLargeMinority() && isOutsigned", "false && isOutsigned"},
		}},
		{"cut-off member counts no signers", detectByTest("protocol/membership", "TestFiveMembersCannotDeceiveACutOffMember"), []edit{
			{"rules/lease/dispute.go", " && (!t.isCutOff() || t.explainsSilence())", ""},
		}},
		{"six members outweigh the panel without signatures", detectByTest("protocol/membership", "TestSixMembersCannotForgeAnEviction"), []edit{
			{"rules/lease/dispute.go", "t.SignerCount >= min(", "quorum.PanelSize >= min("},
		}},
		{"one signer counts twice", detectByTest("protocol/membership", "TestSixMembersCannotForgeAnEviction"), []edit{
			{"protocol/membership/signers.go", " && !isCounted[key]", ""},
		}},
		{"signer needs no valid certificate", detectByTest("protocol/membership", "TestSixMembersCannotForgeAnEviction"), []edit{
			{"protocol/membership/signers.go", "member.Certificate.Verify(s.network.Authority) == nil", "true"},
		}},
		{"returners fetch no signers", detectByTest("protocol/membership", "TestReturnersDoNotOutvoteTheirEvictions"), []edit{
			{"protocol/membership/signers.go", "s.fetchSignerKeys(reporter, signers, keys)", "_ = reporter"},
		}},
		{"superseded eviction needs no catch-up", detectByTest("protocol/membership", "TestReturnersWithLeasesCatchUp"), []edit{
			{"protocol/membership/dispute.go", "tallies[0].IsCredible()", "tallies == nil"},
		}},
		{"contested eviction is never superseded", detectByTest("protocol/membership", "TestThreeMembersCannotForgeAnEviction"), []edit{
			{"protocol/membership/eviction.go", "s.supersedeEviction(request.Incarnation)", ""},
		}},
		{"any votes against a departed member", detectByTest("protocol/membership", "TestForgedVotesDoNotEnterTheRecordOfADepartedMember"), []edit{
			{"protocol/membership/eviction.go", "signers, voteCount := standing", "if known != nil && !known.IsPresent() {\nreturn nil\n}\nsigners, voteCount := standing"},
		}},
		{"polls reserve nothing", detectByTest("protocol/membership", "TestConcurrentEvictionsDoNotSplitTheSigners"), []edit{
			{"protocol/membership/eviction.go", "now.Add(reservationTimeout)", "now"},
		}},
		{"failed polls keep their reservations", detectByTest("protocol/membership", "TestConcurrentEvictionsDoNotSplitTheSigners"), []edit{
			{"protocol/membership/eviction.go", "s.leases.reservations.Cancel(collectorKey, request.Position)", ""},
		}},
	})
}
