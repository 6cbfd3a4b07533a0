package mutation

func init() {
	registerMutations("tablealarm", []mutation{
		{"an unsaved member table raises no alarm", detectByTest("testing/sim", "TestUnsavedMemberTableRaisesAnAlarm"), []edit{
			{"protocol/membership/statestore/store.go", "s.saveError.Store(&err)", ""},
		}},
		{"a failed save of the member table is not repeated", detectByTest("testing/sim", "TestUnsavedMemberTableRaisesAnAlarm"), []edit{
			{"protocol/membership/statestore/store.go", " || s.saveError.Load() != nil", ""},
		}},
	})
}
