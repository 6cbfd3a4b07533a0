package mutation

func init() {
	const commands = "../cmd/fenwick"
	registerMutations("emptyinput", []mutation{
		{"an empty list of exceptions keeps no member", detectByTest(commands, "TestExceptFileWithoutEntriesIsRefused"), []edit{
			{commands + "/registrars.go", "len(f.exceptions) == 0", "false"},
		}},
		{"an empty flag selects the default", detectByTest(commands, "TestEmptyFlagValueIsRefused"), []edit{
			{commands + "/emptyflags.go", `flag.Value.String() == ""`, "false"},
		}},
		{"an empty list selects the default", detectByTest(commands, "TestEmptyFlagValueIsRefused"), []edit{
			{commands + "/emptyflags.go", "len(list.GetSlice()) == 0 || ", ""},
		}},
	})
}
