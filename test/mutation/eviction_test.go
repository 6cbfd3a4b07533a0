package mutation

func init() {
	registerMutations("eviction", []mutation{
		{"three reporters outweigh the panel", detectByTest("membership", "TestThreeMembersCannotForgeAnEviction"), []edit{
			{"lease/dispute.go", " && t.AgreeingCount > t.ObjectingCount", ""},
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
