package mutation

func init() {
	const distant = "protocol/membership/memberview/distant.go"
	registerMutations("radius evidence", []mutation{
		{"an accepted loss waives later evictions", detectByTest("testing/sim", "TestAcceptedLossWaivesNoLaterEviction"), []edit{
			{distant, "waived.Omits)", "func(voting.Tenure) bool { return waived.Floor != 0 })"},
		}},
		{"an accepted loss waives no distant eviction", detectByTest("testing/sim", "TestAcceptedLossWaivesAnEarlierDistantEviction"), []edit{
			{distant, "waived.Omits)", "func(voting.Tenure) bool { return false })"},
		}},
		{"later members end the search after an accepted loss", detectByTest("rules/voting", "TestLimitSearchRadius"), []edit{
			{"rules/voting/searchradius.go", "identity.StateActive && (isRecoveredFounder", "identity.StateActive || (isRecoveredFounder"},
		}},
		{"a fixed limit ends the search", detectByTest("testing/sim", "TestAcceptedLossFindsHoldersBehind64Members"), []edit{
			{distant, " && !voting.MayStoreKeys(member, cell)", ""},
		}},
		{"no member publishes an extent", detectByTest("testing/sim", "TestDistantEvictionAfterARecoveryStallsNoCell"), []edit{
			{distant, "isAfterLoss && v.ActiveCount", "false && isAfterLoss && v.ActiveCount"},
		}},
		{"an extent omits the surplus", detectByTest("rules/voting", "TestSelectExtent"), []edit{{"rules/voting/extent.go", " || content.HasKeys(keys)", ""}}},
		{"an extent omits the range", detectByTest("rules/voting", "TestSelectExtent"), []edit{{"rules/voting/extent.go", "content.Retained.Overlaps(keys) || ", ""}}},
		{"an accepted marker stands for later evictions", detectByTest("rules/voting", "TestAcceptedMarkerStandsForNoLaterEviction"), []edit{
			{"rules/voting/forgotten.go", " && s.FindPresence(s.Marker) != PresenceGone", ""},
		}},
		{"no activation requires a checkpoint", detectByTest("testing/sim", "TestLateFoundersReviveNoDistantEviction"), []edit{
			{distant, "v.listActiveNear(cell, 0), voting.IsOriginalFounder)", "v.listActiveNear(cell, 0), func(identity.Summary) bool { return true })"},
		}},
	})
}
