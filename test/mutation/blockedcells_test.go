package mutation

func init() {
	const file = "protocol/replication/comparison/attempts.go"
	registerMutations("blockedcells", []mutation{
		{"cell with responsive sources counts as blocked", detectByTest("testing/sim", "TestCellWithResponsiveSourcesKeepsANodeUnready"), []edit{
			{file, "-s.Client.CountResponsive(last.silent)", ""},
		}},
	})
}
