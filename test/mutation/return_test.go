package mutation

func init() {
	registerMutations("return", []mutation{
		{"an address counts as a change of state", detectByTest("protocol/membership", "TestNewAddressOutranksNoLaterState"), []edit{
			{"core/identity/order.go", "m.Sequence+1<<addressSequenceShift", "m.Sequence+1"},
		}},
		{"a founder's address raises its incarnation", detectByTest("protocol/membership", "TestNewAddressOutranksNoLaterState"), []edit{
			{"core/identity/order.go", "\treturn m\n", "m.Incarnation = max(m.Incarnation, 1)\nreturn m\n"},
		}},
		{"an eviction replaces a later leave", detectByTest("protocol/membership", "TestEvictionKeepsAnUnannouncedLeave"), []edit{
			{"rules/lifecycle/return.go", "len(received.Evictions) == 0 ||", "true ||"},
		}},
		{"a departure is announced before it is saved", detectByTest("protocol/membership", "TestFinishedLeaveLastsUntilRejoin"), []edit{
			{"rules/lifecycle/lifecycle.go", " || e == EventDepart", ""},
		}},
		{"a start undoes a finished leave", detectByTest("protocol/membership", "TestFinishedLeaveLastsUntilRejoin"), []edit{
			{"rules/lifecycle/return.go", " || hasLeft && intent == IntentStayOut", ""},
		}},
		{"an evicted node accepts a leave", detectByTest("testing/sim", "TestEvictedNodeWithAFailedDiskRefusesALeave"), []edit{
			{"server/node/leave.go", "switch localState.Self.State {", "switch localState.Self.GetState() {"},
		}},
		{"a failed disk returns", detectByTest("protocol/membership", "TestEvictedMemberReturnsOnlyWithAWorkingDisk"), []edit{
			{"rules/lifecycle/return.go", "case isDiskFailed || ", "case "},
		}},
		{"a failed disk answers the ping before an activation", detectByTest("protocol/membership", "TestFailedDisksPreventAnActivationThatTheyCannotConfirm"), []edit{
			{"protocol/membership/service.go", "if s.isDiskFailed() {", "if false {"},
		}},
		{"a returned founder is taken for a newcomer", detectByTest("protocol/membership", "TestReturnedFounderIsListedAsReturning"), []edit{
			{"protocol/membership/memberview/roster.go", " || incarnation == 1 && isFounder(member.Position)", ""},
		}},
		{"the network file's addresses are not dialed", detectByTest("peer/rpc", "TestStableAddressesAreDialedToo"), []edit{
			{"peer/rpc/client.go", "c.listAddresses(peer)", "peer.Addresses"},
		}},
	})
}
