package mutation

func init() {
	registerMutations("support", []mutation{
		{"status ignores the support", detectByTest("testing/sim", "TestJoinerGivesAStaleSideNoAbsentQuorum"), []edit{{"server/node/status.go", "case !localState.HasSupport(n.runtime.Now()):", "case false:"}}},
	})
}
