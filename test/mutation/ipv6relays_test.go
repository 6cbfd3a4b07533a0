package mutation

func init() {
	registerMutations("ipv6relays", []mutation{
		{"both relays may lack IPv4", detectByTest("transport/p2p", "TestOneReservationIsKeptForARelayWithIPv4"), []edit{
			{"transport/p2p/reservation.go", "other != key && lacksIPv4(other)", "other != key && false"},
		}},
	})
}
