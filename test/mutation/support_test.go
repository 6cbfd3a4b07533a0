package mutation

func init() {
	registerMutations("support", []mutation{
		{"status ignores the support", detectByTest("sim", "TestJoinerGivesAStaleSideNoAbsentQuorum"), []edit{{"node/status.go", "case !standing.HasSupport(n.runtime.Now()):", "case false:"}}},
	})
}
