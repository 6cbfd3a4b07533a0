package mutation

func init() {
	registerMutations("eviction", []mutation{
		{"three reporters outweigh the panel", detectByTest("membership", "TestThreeMembersCannotForgeAnEviction"), []edit{
			{"lease/dispute.go", " && t.AgreeingCount > t.ObjectingCount", ""},
		}},
		{"returners outvote their evictions", detectByTest("membership", "TestReturnersDoNotOutvoteTheirEvictions"), []edit{
			{"lease/dispute.go", "t.NeedsSigners() && isOutsigned", "false && isOutsigned"},
		}},
		{"six members outweigh the panel without signatures", detectByTest("membership", "TestSixMembersCannotForgeAnEviction"), []edit{
			{"lease/dispute.go", "t.SignerCount >= min(", "quorum.PanelSize >= min("},
		}},
		{"one signer counts twice", detectByTest("membership", "TestSixMembersCannotForgeAnEviction"), []edit{
			{"membership/signers.go", " && !isCounted[key]", ""},
		}},
		{"signer needs no valid certificate", detectByTest("membership", "TestSixMembersCannotForgeAnEviction"), []edit{
			{"membership/signers.go", "member.Certificate.Verify(s.network.Authority) == nil", "true"},
		}},
		{"returners fetch no signers", detectByTest("membership", "TestReturnersDoNotOutvoteTheirEvictions"), []edit{
			{"membership/signers.go", "s.fetchSignerKeys(reporter, signers, keys)", "_ = reporter"},
		}},
		{"superseded eviction needs no catch-up", detectByTest("membership", "TestReturnersWithLeasesCatchUp"), []edit{
			{"membership/dispute.go", "tallies[0].IsCredible()", "tallies == nil"},
		}},
		{"contested eviction is never superseded", detectByTest("membership", "TestThreeMembersCannotForgeAnEviction"), []edit{
			{"membership/eviction.go", "s.supersedeEviction(request.Incarnation)", ""},
		}},
		{"any votes against a departed member", detectByTest("membership", "TestForgedVotesDoNotEnterTheRecordOfADepartedMember"), []edit{
			{"membership/eviction.go", "signers, voteCount := standing", "if known != nil && !known.IsPresent() {\nreturn nil\n}\nsigners, voteCount := standing"},
		}},
		{"polls reserve nothing", detectByTest("membership", "TestConcurrentEvictionsDoNotSplitTheSigners"), []edit{
			{"membership/eviction.go", "now.Add(reservationTimeout)", "now"},
		}},
		{"failed polls keep their reservations", detectByTest("membership", "TestConcurrentEvictionsDoNotSplitTheSigners"), []edit{
			{"membership/eviction.go", "s.leases.reservations.Cancel(collectorKey, request.Position)", ""},
		}},
	})
}
