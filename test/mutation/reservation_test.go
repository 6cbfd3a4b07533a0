package mutation

func init() {
	registerMutations("reservation", []mutation{
		{"an abandoned reservation keeps its slot", detectByTest("transport/p2p", "TestAbandonedReservationFreesItsSlot"), []edit{
			{"transport/p2p/slots.go", "now-renewedAt > abandonmentTimeout ||", "now < renewedAt ||"},
		}},
		{"a failed hole punch is not repeated", detectByTest("transport/p2p", "TestFailedHolePunchIsRepeated"), []edit{
			{"transport/p2p/holepunch.go", "index = min(index+1, len(delays)-1)", "return"},
		}},
		{"a hole punch joins a pending dial", detectByTest("transport/p2p", "TestHolePunchIsRefusedUnlessThisEndCanDial"), []edit{
			{"transport/p2p/holepunch.go", "r.dialCount > 0", "false"},
		}},
	})
}
