package mutation

func init() {
	registerMutations("ipv6relays", []mutation{
		{"both relays may lack IPv4", detectByTest("peer/p2p", "TestOneReservationIsKeptForARelayWithIPv4"), []edit{
			{"peer/p2p/reservation.go", "other != key && lacksIPv4(other)", "other != key && false"},
		}},
		{"a relay without IPv4 costs the priority for one with it", detectByTest("peer/p2p", "TestRelayWithoutIPv4DoesNotCostThePriorityForOneWithIt"), []edit{
			{"peer/p2p/reservation.go", "needsIPv4 := slices.ContainsFunc(relayAddresses, mayUseIPv4)", "needsIPv4 := false"},
		}},
		{"concurrent requests for a reservation both have priority", detectByTest("peer/p2p", "TestOnlyOnePendingReservationHasPriority"), []edit{
			{"peer/p2p/reservation.go", "return isRenewal || r.priorityRelay == key", "return true"},
		}},
		{"a relay's answer does not release the priority", detectByTest("peer/p2p", "TestOnlyOnePendingReservationHasPriority"), []edit{
			{"peer/p2p/reservation.go", "r.priorityRelay = identity.PublicKey{}", "r.priorityRelay = key"},
		}},
		{"a node with only an IPv6 relay raises no alarm", detectByTest("peer/p2p", "TestNodeWithOnlyAnIPv6RelayRaisesAnAlarm"), []edit{
			{"peer/p2p/nat.go", "n.ipv6OnlySince = readClock()", "n.ipv6OnlySince = 0"},
		}},
		{"a requested dial ends at a filtered address", detectByTest("peer/p2p", "TestRequestedDialReachesAnAddressAfterFilteredOnes"), []edit{
			{"peer/p2p/dialrequest.go", "if cancel(); err == nil {", "if cancel(); err == nil || err == context.DeadlineExceeded {"},
		}},
		{"a node that is public only by IPv6 raises no alarm", detectByTest("peer/p2p", "TestNodeThatIsPublicOnlyByIPv6RaisesAnAlarm"), []edit{
			{"peer/p2p/reachability.go", "(r.isIPv6Only() || r.isPrivate()", "(r.isPrivate()"},
		}},
	})
}
