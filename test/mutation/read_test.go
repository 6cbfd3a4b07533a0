package mutation

func init() {
	registerMutations("read", []mutation{
		{"no view recheck after the lookup", detectByTest("sim", "TestRecordPrunedDuringLookupIsNotVotedAbsent"), []edit{
			{"replication/read.go", "latest := s.Membership.GetStanding()", "latest := standing"},
		}},
		{"absent vote in another group", detectByTest("sim", "TestVotePreconditions/same group"), []edit{
			{"replication/read.go", "case !isSameGroup ||", "case false && !isSameGroup ||"},
		}},
		{"absent vote without a lease", detectByTest("sim", "TestVotePreconditions/lease"), []edit{
			{"membership/standing.go", "s.HasSupport(now) && s.Ledger.GetState(keys) ==", "s.Ledger.GetState(keys) =="},
		}},
		{"absent vote for an unfetchable key", detectByTest("sim", "TestUnfetchableKeyInACompleteCellIsNotVotedAbsent"), []edit{
			{"replication/read.go", "s.isUnfetchable(request.Key)", "false"},
		}},
		{"absent quorum 4", detectByTest("sim", "TestNotFoundNeedsAbsentQuorum/4 votes"), []edit{
			{"quorum/quorum.go", "Absent = 5", "Absent = 4"},
		}},
		{"not found although a member lists the record", detectByTest("sim", "TestNotFoundNeedsAbsentQuorum/6 votes"), []edit{
			{"replication/read.go", " && !r.isListed", ""},
		}},
		{"no hash check of an assembled record", detectByTest("sim", "TestLargeRead/survives and then avoids two holders of wrong parts"), []edit{
			{"replication/download.go", "record.ComputeKey(data) == r.key", "true"},
		}},
		{"no hash check at the entry node", detectByTest("sim", "TestReadVerifiesHash"), []edit{
			{"replication/read.go", "record.ComputeKey(reply.Body) == r.key", "true"},
		}},
	})
}
