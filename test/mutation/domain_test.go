package mutation

func init() {
	const domain = "core/placement/domain.go"
	apart := detectByTest("core/placement", "TestNewcomersKeepDomainsApartWithAMargin")
	repair := detectByTest("core/placement", "TestNewcomersRepairBrokenSpans")
	registerMutations("domain", []mutation{
		{"own domain is ignored", apart, []edit{{domain, "if c.newcomer == 0 {", "if true {"}}},
		{"no margin for evictions", apart, []edit{{domain, "marginFactor  = 0.7", "marginFactor  = 1"}}},
		{"broken groups stay", repair, []edit{{domain, "repairFactor = 4", "repairFactor = 1"}}},
	})
}
