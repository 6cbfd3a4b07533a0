package mutation

func init() {
	registerMutations("losttable", []mutation{
		{"an empty disk counts as a first start", detectByTest("membership", "TestFoundersWithLostTablesStartNoNetwork"), []edit{
			{"lifecycle/table.go", "case isNewIdentity:", "default:"}, {"lifecycle/table.go", "\treturn TableLost\n", ""},
		}},
		{"emptied founders start a network", detectByTest("sim", "TestEmptiedFoundersGiveNoAbsentVote"), []edit{
			{"lifecycle/table.go", "return s != TableLost", "return true"},
		}},
		{"the first-start file stays", detectByTest("membership", "TestFoundersWithLostTablesStartNoNetwork"), []edit{
			{"membership/statestore.go", "s.firstStartFile.remove()", "error(nil)"},
		}},
		{"a damaged log or vote file is only skipped", detectByTest("membership", "TestFoundersWithLostTablesStartNoNetwork"), []edit{
			{"membership/statestore.go", "states[len(states)-1].IsProvisional = true", ""},
		}},
		{"a restart establishes a lost table", detectByTest("membership", "TestFoundersWithLostTablesStartNoNetwork"), []edit{
			{"membership/persist.go", "IsProvisional: s.tableState != lifecycle.TableEstablished,", ""},
		}},
		{"any peer's table replaces a lost one", detectByTest("membership", "TestFoundersWithLostTablesStartNoNetwork"), []edit{
			{"membership/heartbeat.go", "reply.IsTableEstablished && ", ""},
		}},
		{"the first lease precedes the save of the table", detectByTest("membership", "TestFirstLeaseFollowsTheSaveOfTheTable"), []edit{
			{"membership/firststart.go", "saveFirstChanges(requiredCount)", "saveFirstChanges(0 * requiredCount)"},
		}},
		{"two old tables replace a lost one", detectByTest("membership", "TestFoundersWithLostTablesStartNoNetwork"), []edit{
			{"lifecycle/table.go", "quorum.OverOneThird(panelSize)", "quorum.OneThird(panelSize)"},
		}},
		{"a lease precedes the save of a recovered table", detectByTest("membership", "TestRecoveredTableIsSavedBeforeTheLease"), []edit{
			{"membership/firststart.go", "saveFirstChanges(requiredCount)", "saveFirstChanges(0 * requiredCount)"},
		}},
		{"a lost table grants leases", detectByTest("membership", "TestLostTableNeitherGrantsNorTakesALease"), []edit{
			{"membership/lease.go", " && s.tableState.AllowsLeases()", ""},
		}},
		{"a lost table takes a lease", detectByTest("membership", "TestLostTableNeitherGrantsNorTakesALease"), []edit{
			{"membership/lease.go", " || !s.tableState.AllowsLeases()", ""},
		}},
	})
}
