package mutation

func init() {
	registerMutations("denylist updates", []mutation{
		{"a rule in the header is dropped", detectByTest("server/denylist", "TestRuleInTheHeaderIsAppliedAndReported"), []edit{
			{"server/denylist/parse.go", "list.addMisplacedRules(header), ", ""},
		}},
		{"a retried download lifts the rules", detectByTest("server/denylist", "TestRemovedRuleEndsAlthoughTheFileIsInstalledRepeatedly"), []edit{
			{"server/denylist/file.go", "if now.Sub(f.loadedAt) < completionDelay {", "if false {"},
		}},
		{"the same content restarts the delay", detectByTest("server/denylist", "TestRemovedRuleEndsAlthoughTheFileIsInstalledRepeatedly"), []edit{
			{"server/denylist/file.go", "if digest != f.digest {", "if true {"},
		}},
	})
}
