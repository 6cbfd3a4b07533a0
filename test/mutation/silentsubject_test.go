package mutation

func init() {
	const path = "protocol/membership/silentsubject.go"
	detector := detectByTest("protocol/membership", "TestActivationLeavesASilentSubjectEvictable")
	registerMutations("silent subject", []mutation{
		{"concurrent newcomers displace no signer", detector, []edit{{path, "view.GetFutureRing()", "view.GetActiveRing()"}}},
		{"an unconfirmed member counts as a signer", detector, []edit{{path, " || localState.IsActivationUnconfirmed", ""}}},
		{"a reachable subject counts as silent", detector, []edit{{path, "if a.newPingRound(", "if false && a.newPingRound("}}},
	})
}
