package mutation

func init() {
	registerMutations("denylist updates", []mutation{
		{"a rule in the header is dropped", detectByTest("server/denylist", "TestRuleInTheHeaderIsAppliedAndReported"), []edit{
			{"server/denylist/parse.go", "list.addMisplacedRules(header), ", ""},
		}},
		{"the same content restarts the delay", detectByTest("server/denylist", "TestRemovedRuleEndsAlthoughTheFileIsInstalledRepeatedly"), []edit{
			{"server/denylist/file.go", "if digest != f.digest {", "if true {"},
		}},
	})
}
