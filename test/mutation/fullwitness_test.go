package mutation

func init() {
	byFullMember := detectByTest("testing/sim", "TestFullMemberRaisesNoAlarmForOldEvictions")
	bySmallRecords := detectByTest("testing/sim", "TestFullMemberFetchesSmallRecords")
	registerMutations("voting", []mutation{
		{"full member vetoes 3 complete sources", detectByTest("rules/voting", "TestFurtherSourceKeepsACredibleQuorum"), []edit{{"rules/voting/entrant.go", "quorum.Intersecting), complete)", "quorum.Intersecting), complete) && !slices.ContainsFunc(complete, func(source *Source) bool { return len(source.Report.Entrants) >= 3 })"}}},
		{"entrant is reported after its exit", byFullMember, []edit{{"protocol/membership/ledger.go", "ledger.RemoveEntrant(exit.Position, exit.Keys)", ""}}},
		{"only an earlier source reports entrants", detectByTest("rules/voting", "TestSourcesWithoutARecordAreNoCredibleQuorum"), []edit{{"rules/voting/entrant.go", " || slices.Contains(candidate.Report.Entrants, other.Position)", ""}}},
		{"full member never lists keys", bySmallRecords, []edit{{"protocol/replication/comparison/shortage.go", "return now >= l.nextAt &&", "return false &&"}}},
		{"full member always lists keys", bySmallRecords, []edit{{"protocol/replication/comparison/shortage.go", "!slices.Contains(l.fingerprints, fingerprint) ||", "!slices.Contains(l.fingerprints[:0], fingerprint) ||"}}},
		{"full member lists keys after each change", bySmallRecords, []edit{{"protocol/replication/comparison/shortage.go", "listing.nextAt = now.Add(s.Network.Scale(fullListingInterval))", "listing.nextAt = now"}}},
		{"displaced member waits for a lease", detectByTest("testing/sim", "TestDisplacedMemberIsNoFifthFaultyHolder"), []edit{{"protocol/replication/repair/scheduler.go", "r.displaced.add(s.Runtime, holder.Keys...)", ""}}},
	})
}
