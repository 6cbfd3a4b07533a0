package mutation

func init() {
	detectByVerdict := detectByTest("server/health", "TestVerdictOfLargeNetwork")
	registerMutations("survey", []mutation{
		{"lost copies count as stalls", detectByVerdict, []edit{{"server/health/network.go", "findFewestCopies(observed.storedShares) < minSafeCopyCount", "false"}}},
		{"full members count as stalls", detectByVerdict, []edit{{"server/health/network.go", "s.refusedShare > keyShare", "false"}}},
		{"a stalled group is ordinary", detectByVerdict, []edit{
			{"server/health/network.go", "observed.hasStalledGroup, status.LiveCopyShares[0] > maxUnreadableShare", "false"},
		}},
		{"stalls explain every failed request", detectByVerdict, []edit{{"server/health/stalls.go", "outcomes.FailureCount-explainedCount", "-explainedCount"}}},
		{"large disks add room", detectByTest("server/health", "TestRoomEndsWhenGroupsAreFull"), []edit{
			{"server/health/capacity.go", "min(member.growthBytes, room.GrowthBytes)", "member.growthBytes"},
		}},
	})
}
