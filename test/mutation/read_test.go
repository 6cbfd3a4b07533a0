package mutation

func init() {
	registerMutations("read", []mutation{
		{"no view recheck after the lookup", detectByTest("testing/sim", "TestRecordPrunedDuringLookupIsNotVotedAbsent"), []edit{
			{"protocol/replica/read.go", "latest := s.Membership.GetLocalState()", "latest := localState"},
		}},
		{"absent vote in another group", detectByTest("testing/sim", "TestVotePreconditions/same group"), []edit{
			{"protocol/replica/read.go", "case !isSameGroup ||", "case false && !isSameGroup ||"},
		}},
		{"absent vote without a lease", detectByTest("testing/sim", "TestVotePreconditions/lease"), []edit{
			{"protocol/membership/localstate.go", "s.HasSupport(now) && s.Ledger.GetState(keys) ==", "s.Ledger.GetState(keys) =="},
		}},
		{"absent vote for an unfetchable key", detectByTest("testing/sim", "TestUnfetchableKeyInACompleteCellIsNotVotedAbsent"), []edit{
			{"protocol/replica/read.go", "s.Unfetchable.Contains(request.Key)", "false"},
		}},
		{"absent quorum 4", detectByTest("testing/sim", "TestNotFoundNeedsAbsentQuorum/4 votes"), []edit{
			{"core/quorum/quorum.go", "Absent = 5", "Absent = 4"},
		}},
		{"not found although a member lists the record", detectByTest("testing/sim", "TestNotFoundNeedsAbsentQuorum/6 votes"), []edit{
			{"protocol/coordinator/read.go", " && !r.isListed", ""},
		}},
		{"no hash check of an assembled record", detectByTest("testing/sim", "TestLargeRead/survives and then avoids two holders of wrong parts"), []edit{
			{"protocol/coordinator/download.go", "record.ComputeKey(data) == r.key", "true"},
		}},
		{"no hash check at the entry node", detectByTest("testing/sim", "TestReadVerifiesHash"), []edit{
			{"protocol/coordinator/read.go", "record.ComputeKey(reply.Body) == r.key", "true"},
		}},
	})
}
