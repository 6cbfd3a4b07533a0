package mutation

func init() {
	registerMutations("reservation", []mutation{
		{"an abandoned reservation keeps its slot", detectByTest("transport/p2p", "TestAbandonedReservationFreesItsSlot"), []edit{
			{"transport/p2p/slots.go", "now-renewedAt > abandonmentTimeout ||", "now < renewedAt ||"},
		}},
		{"a failed hole punch is not repeated", detectByTest("transport/p2p", "TestFailedHolePunchIsRepeated"), []edit{
			{"transport/p2p/holepunch.go", "retryCount++", "return"},
		}},
	})
}
