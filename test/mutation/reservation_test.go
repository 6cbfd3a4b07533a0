package mutation

func init() {
	registerMutations("reservation", []mutation{
		{"an abandoned reservation keeps its slot", detectByTest("peer/p2p", "TestAbandonedReservationFreesItsSlot"), []edit{
			{"peer/p2p/slots.go", "now-renewedAt > abandonmentTimeout ||", "now < renewedAt ||"},
		}},
		{"a failed hole punch is not repeated", detectByTest("peer/p2p", "TestFailedHolePunchIsRepeated"), []edit{
			{"peer/p2p/holepunch.go", "index = min(index+1, len(delays)-1)", "return"},
		}},
		{"a hole punch joins a pending dial", detectByTest("peer/p2p", "TestHolePunchIsRefusedUnlessThisEndCanDial"), []edit{
			{"peer/p2p/holepunch.go", "r.dialCount > 0", "false"},
		}},
	})
}
