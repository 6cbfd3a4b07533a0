package mutation

func init() {
	byFullMember := detectByTest("sim", "TestFullMemberRaisesNoAlarmForOldEvictions")
	bySmallRecords := detectByTest("sim", "TestFullMemberFetchesSmallRecords")
	registerMutations("voting", []mutation{
		{"full member vetoes 3 complete sources", byFullMember, []edit{{"voting/entrant.go", "quorum.Intersecting), complete)", "quorum.Intersecting), complete) && !slices.ContainsFunc(complete, func(source *Source) bool { return len(source.Report.Entrants) > 3 })"}}},
		{"entrant is reported after its exit", byFullMember, []edit{{"membership/ledger.go", "ledger.RemoveEntrant(exit.Position, exit.Keys)", ""}}},
		{"only an earlier source reports entrants", detectByTest("voting", "TestSourcesWithoutARecordAreNoCredibleQuorum"), []edit{{"voting/entrant.go", " || slices.Contains(candidate.Report.Entrants, other.Position)", ""}}},
		{"source outside the group accounts for an eviction", detectByTest("voting", "TestSourceOutsideTheGroupAccountsForNoEviction"), []edit{{"voting/forgotten.go", "s.Group.Contains(source.Position) && ", ""}}},
		{"full member never lists keys", bySmallRecords, []edit{{"replication/shortage.go", "return now >= l.nextAt &&", "return false &&"}}},
		{"full member always lists keys", bySmallRecords, []edit{{"replication/shortage.go", "!slices.Contains(l.fingerprints, fingerprint) ||", "!slices.Contains(l.fingerprints[:0], fingerprint) ||"}}},
		{"full member lists keys after each change", bySmallRecords, []edit{{"replication/shortage.go", "listing.nextAt = now.Add(s.Network.Scale(fullListingInterval))", "listing.nextAt = now"}}},
		{"displaced member waits for a lease", detectByTest("sim", "TestDisplacedMemberIsNoFifthFaultyHolder"), []edit{{"replication/repair.go", "r.displaced.add(s.Runtime, holder.Keys...)", ""}}},
	})
}
