package mutation

func init() {
	const spreadTest = "TestStatementsSpreadAndPersist/"
	ownLease := detectByTest("protocol/membership", "TestOutdatedNodeGivesUpItsLease")
	registerMutations("statements", []mutation{
		{"unverified statement", detectByTest("testing/sim", spreadTest+"a forged statement is refused"), []edit{
			{"protocol/statements/service.go", ".Verify(s.config.Network.Authority); err != nil", ".Verify(s.config.Network.Authority); false"},
		}},
		{"fetched statements are not saved", detectByTest("testing/sim", spreadTest+"a returner fetches several messages, and keeps them"), []edit{
			{"protocol/statements/file.go", "if f.has(set) {", "if true {"},
		}},
		{"outdated node keeps its lease", ownLease, []edit{{"protocol/membership/service.go", "localState.LeaseExpiry = 0", ""}}},
		{"outdated node takes a lease", ownLease, []edit{{"protocol/membership/lease.go", " || l.features.IsOutdated()", ""}}},
		{"grant to an outdated node", detectByTest("protocol/membership", "TestOutdatedNodeGetsNoLeaseBeforeItLearnsOfTheLevel"), []edit{
			{"protocol/membership/grantor.go", " && g.features.AllowsBuild(request.MaxFeatureLevel)", ""},
		}},
	})
}
