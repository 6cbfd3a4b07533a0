package mutation

func init() {
	const p2p = "peer/p2p"
	registerMutations("sockets", []mutation{
		{"outsiders keep all sockets", detectByTest(p2p, "TestManyHostsCannotUseAllInboundSockets"), []edit{
			{p2p + "/admission.go", "evicted != nil {", "false {"},
		}},
		{"a member's socket is evicted", detectByTest(p2p, "TestSocketsOfOutsidersGiveWayToMembers"), []edit{
			{p2p + "/admission.go", "!s.isMemberLocked() {", "true {"},
		}},
		{"an IPv6 address replaces the relays", detectByTest(p2p, "TestConfirmedIPv6AddressDoesNotReplaceRelays"), []edit{
			{p2p + "/reachability.go", "r.isPrivate() || r.isIPv6Only() ||", "r.isPrivate() ||"},
		}},
	})
}
