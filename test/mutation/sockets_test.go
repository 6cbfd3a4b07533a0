package mutation

func init() {
	const p2p = "transport/p2p"
	registerMutations("sockets", []mutation{
		{"outsiders keep all sockets", detectByTest(p2p, "TestManyHostsCannotUseAllInboundSockets"), []edit{
			{p2p + "/admission.go", "evicted != nil {", "false {"},
		}},
		{"a member's socket is evicted", detectByTest(p2p, "TestSocketsOfOutsidersGiveWayToMembers"), []edit{
			{p2p + "/admission.go", "!s.isMemberLocked() {", "true {"},
		}},
	})
}
