package mutation

func init() {
	byRule, byTable := detectByTest("rules/voting", "TestFaultsSinceTheBaseline"), detectByTest("protocol/replication", "TestBaselineNeedsSupportAndAnIntactDisk")
	registerMutations("baseline", []mutation{
		{"a restored source is intact", detectByTest("testing/sim", "TestIntactReturnersHideNoRecordOfTheirSuccessors"), []edit{
			{"rules/voting/baseline.go", "s.Baseline.IntactSince[source.Position] > s.Baseline.StartedAt || ", ""},
		}},
		{"departures do not count", byRule, []edit{{"rules/voting/baseline.go", "s.Baseline.ListDepartures()", "s.Baseline.ListDepartures()[:0]"}}},
		{"a marker is one member", byRule, []edit{{"rules/voting/baseline.go", " || slices.ContainsFunc(verdict.Evicted, Tenure.IsMarker)", ""}}},
		{"a stale side has a baseline", byTable, []edit{{"protocol/replication/baselines.go", " && known.isSupported", ""}}},
		{"a baseline outlasts a loss", byTable, []edit{{"protocol/replication/baselines.go", " && known.startedAt > localState.IntactSince", ""}}},
	})
}
