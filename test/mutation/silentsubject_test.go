package mutation

func init() {
	const path = "protocol/membership/silentsubject.go"
	detector := detectByTest("protocol/membership", "TestActivationLeavesASilentSubjectEvictable")
	ordered := detectByTest("protocol/membership", "TestSilentSubjectsMustBeEvictableInSomeOrder")
	registerMutations("silent subject", []mutation{
		{"concurrent newcomers displace no signer", detector, []edit{{path, "view.GetFutureRing()", "view.GetActiveRing()"}}},
		{"an unconfirmed member counts as a signer", detector, []edit{{path, " || localState.IsActivationUnconfirmed", ""}}},
		{"silent subjects count as evictable in a cycle", ordered, []edit{{path, "return subjects[0]", "return nil"}}},
		{"a successor refuses to confirm the silence", ordered, []edit{{path, "!request.IsSuccessor && ", ""}}},
		{"a reachable subject counts as silent", detector, []edit{{path, "if a.newPingRound(", "if false && a.newPingRound("}}},
	})
}
