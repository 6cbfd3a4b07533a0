package mutation

func init() {
	registerMutations("tablealarm", []mutation{
		{"an unsaved member table raises no alarm", detectByTest("sim", "TestUnsavedMemberTableRaisesAnAlarm"), []edit{
			{"membership/statestore.go", "s.saveError.Store(&err)", ""},
		}},
		{"a failed save of the member table is not repeated", detectByTest("sim", "TestUnsavedMemberTableRaisesAnAlarm"), []edit{
			{"membership/statestore.go", " || s.saveError.Load() != nil", ""},
		}},
	})
}
