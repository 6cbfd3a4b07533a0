package mutation

func init() {
	const path = "protocol/membership/silentsubject.go"
	detector := detectByTest("protocol/membership", "TestActivationLeavesASilentSubjectEvictable")
	registerMutations("silent subject", []mutation{
		{"concurrent newcomers displace no signer", detector, []edit{{path, "view.GetFutureRing()", "view.getActiveRing()"}}},
		{"an unconfirmed member counts as a signer", detector, []edit{{path, " || standing.IsActivationUnconfirmed", ""}}},
		{"a reachable subject counts as silent", detector, []edit{{path, "if s.newPingRound(", "if false && s.newPingRound("}}},
	})
}
