package mutation

func init() {
	radius, emptied := detectByTest("rules/voting", "TestComputeSearchRadius"), "TestEmptiedMembersWaitForDepartures"
	registerMutations("search radius", []mutation{
		{"distant evictions are ignored", detectByTest("testing/sim", "TestEvictedHolderCountsAtAnyDistance"), []edit{
			{"rules/voting/verdict.go", "s.appendDistantEvictions(s.appendForgottenEvictions(verdict.Evicted))", "s.appendForgottenEvictions(verdict.Evicted)"},
		}},
		{"a truncated search counts as whole", detectByTest("testing/sim", "TestRestoredGroupLearnsOfDistantHolders/behind 64 members"), []edit{
			{"protocol/membership/memberview/distant.go", "waived.Lists, radius)", "func(voting.Tenure) bool { return waived.Floor == 0 }, radius)"},
			{"protocol/membership/memberview/distant.go", " && !voting.MayStoreKeys(member, cell)", ""},
		}},
		{"six covered activations end the search", radius, []edit{{"rules/voting/searchradius.go", "== quorum.GroupSize", "== quorum.GroupSize-1"}}},
		{"an activation ignores the state sequence", radius, []edit{{"rules/voting/searchradius.go", "}, member.GetStateSequence())", "}, 0)"}}},
		{"an activation is covered beside a former holder", detectByTest("rules/voting", "TestActivationNeedsEveryFormerHolder"), []edit{
			{"rules/voting/checkpoint.go", "&& hasFormerHolder", "&& hasFormerHolder && false"},
		}},
		{"no checkpoint covers an activation", detectByTest("testing/sim", "TestPowerLossNeedsNoDistantMember"), []edit{
			{"protocol/membership/memberview/distant.go", "member.GetState() == identity.StateActive", "false"},
		}},
		{"a table is current without the tombstones", detectByTest("testing/sim", emptied+"/evicted"), []edit{
			{"protocol/membership/localstate.go", "s.IsTableCurrent && !s.MayLackTombstones", "true"},
		}},
		{"a table is current without the statements", detectByTest("testing/sim", emptied+"/retired"), []edit{
			{"protocol/statements/exchange.go", "s.fetchPages(peer, transport.ClassControl)\n\treturn err", "s.fetchPages(peer, transport.ClassRepair)\n\t_ = err\n\treturn nil"},
		}},
		{"a silent distant holder refutes no absent vote", detectByTest("testing/sim", "TestCompleteGroupLearnsOfDistantHolders/without a list"), []edit{
			{"protocol/coordinator/otherholders.go", "r.isListed = true\n\t\t\treturn false", "return false"},
			{"protocol/coordinator/otherholders.go", "r.isListed = r.isListed || !replica", "_ = !replica"},
		}},
	})
}
