package mutation

func init() {
	registerMutations("return", []mutation{
		{"an address counts as a change of state", detectByTest("membership", "TestNewAddressOutranksNoLaterState"), []edit{
			{"identity/order.go", "m.Sequence+1<<addressSequenceShift", "m.Sequence+1"},
		}},
		{"a founder's address raises its incarnation", detectByTest("membership", "TestNewAddressOutranksNoLaterState"), []edit{
			{"identity/order.go", "\treturn m\n", "m.Incarnation = max(m.Incarnation, 1)\nreturn m\n"},
		}},
		{"an eviction replaces a later leave", detectByTest("membership", "TestEvictionKeepsAnUnannouncedLeave"), []edit{
			{"lifecycle/return.go", "len(received.Evictions) == 0 ||", "true ||"},
		}},
		{"a departure is announced before it is saved", detectByTest("membership", "TestFinishedLeaveLastsUntilRejoin"), []edit{
			{"lifecycle/lifecycle.go", " || e == EventDepart", ""},
		}},
		{"a start undoes a finished leave", detectByTest("membership", "TestFinishedLeaveLastsUntilRejoin"), []edit{
			{"lifecycle/return.go", " || hasLeft && intent == IntentStayOut", ""},
		}},
		{"an evicted node accepts a leave", detectByTest("sim", "TestEvictedNodeWithAFailedDiskRefusesALeave"), []edit{
			{"node/leave.go", "switch standing.Self.State {", "switch standing.Self.GetState() {"},
		}},
		{"a failed disk returns", detectByTest("membership", "TestEvictedMemberReturnsOnlyWithAWorkingDisk"), []edit{
			{"lifecycle/return.go", "case isDiskFailed || ", "case "},
		}},
		{"a failed disk answers the ping before an activation", detectByTest("membership", "TestFailedDisksPreventAnActivationThatTheyCannotConfirm"), []edit{
			{"membership/service.go", "if s.isDiskFailed() {", "if false {"},
		}},
		{"a returned founder is taken for a newcomer", detectByTest("membership", "TestReturnedFounderIsListedAsReturning"), []edit{
			{"membership/publish.go", " || member.Incarnation == 1 && s.isFounder[member.Position()]", ""},
		}},
		{"the network file's addresses are not dialed", detectByTest("rpc", "TestStableAddressesAreDialedToo"), []edit{
			{"rpc/client.go", "c.listAddresses(peer)", "peer.Addresses"},
		}},
	})
}
