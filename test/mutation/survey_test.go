package mutation

func init() {
	detectByVerdict := detectByTest("server/health", "TestVerdictOfLargeNetwork")
	detectByOwnVerdict := detectByTest("server/health", "TestOrdinaryStallsDoNotMakeANodeCritical")
	detectByStored := detectByTest("testing/sim", "TestSurveyTellsNewDisksFromInterruptions")
	registerMutations("survey", []mutation{
		{"lost copies count as stalls", detectByVerdict, []edit{{"server/health/network.go", "findFewestCopies(observed.storedShares) < minSafeCopyCount", "false"}}},
		{"full members count as stalls", detectByVerdict, []edit{{"server/health/network.go", "s.refusedShare > keyShare", "false"}}},
		{"a stalled group is ordinary", detectByVerdict, []edit{
			{"server/health/network.go", "observed.hasStalledGroup, status.LiveCopyShares[0] > maxUnreadableShare", "false"},
		}},
		{"stalls explain every failed request", detectByVerdict, []edit{{"server/health/stalls.go", "outcomes.FailureCount-explainedCount", "-explainedCount"}}},
		{"a new disk counts as a stall", detectByVerdict, []edit{{"server/health/network.go", "else if extension.HasStored {", "else if false {"}}},
		{"an interrupted member states no stored keys", detectByStored, []edit{{"server/monitor/probe.go", "snapshot.Held.Add(snapshot.Interrupted...)", "snapshot.Held"}}},
		{"a refilling member states nothing", detectByStored, []edit{{"server/health/stalls.go", "if isStalled(report) {", "if false {"}}},
		{"a stall is ordinary for ever", detectByOwnVerdict, []edit{{"server/health/neighbors.go", " && t.Now.Sub(member.downAt) < t.StallTimeout", ""}}},
		{"rounds measure a stall", detectByOwnVerdict, []edit{{"server/health/neighbors.go", "t.Now.Sub(member.downAt)", "time.Duration(t.round)*5*time.Second"}}},
		{"any number of stalls is ordinary", detectByOwnVerdict, []edit{{"server/health/neighbors.go", "downShare > computeMaxStallShare(len(t.order))", "downShare > 1"}}},
		{"2 live copies are ordinary", detectByOwnVerdict, []edit{{"server/health/neighbors.go", " || coverage.LiveCopyShares.SumBelow(minSafeCopyCount) > 0", ""}}},
		{"large disks add room", detectByTest("server/health", "TestRoomEndsWhenGroupsAreFull"), []edit{
			{"server/health/capacity.go", "min(member.growthBytes, room.GrowthBytes)", "member.growthBytes"},
		}},
	})
}
