package mutation

func init() {
	registerMutations("losttable", []mutation{
		{"an empty disk counts as a first start", detectByTest("protocol/membership", "TestFoundersWithLostTablesStartNoNetwork"), []edit{
			{"rules/lifecycle/table.go", "case isNewIdentity:", "default:"}, {"rules/lifecycle/table.go", "\treturn TableLost\n", ""},
		}},
		{"emptied founders start a network", detectByTest("testing/sim", "TestEmptiedFoundersGiveNoAbsentVote"), []edit{
			{"rules/lifecycle/table.go", "return s != TableLost", "return true"},
			{"protocol/membership/localstate.go", "s.IsTableCurrent && !s.MayLackTombstones", "s.IsTableCurrent"},
		}},
		{"the first-start file stays", detectByTest("protocol/membership", "TestFoundersWithLostTablesStartNoNetwork"), []edit{
			{"protocol/membership/statestore/store.go", "s.FirstStartFile.Remove()", "error(nil)"},
		}},
		{"a damaged log or vote file is only skipped", detectByTest("protocol/membership", "TestFoundersWithLostTablesStartNoNetwork"), []edit{
			{"protocol/membership/statestore/store.go", "states[len(states)-1].IsProvisional = true", ""},
		}},
		{"a restart establishes a lost table", detectByTest("protocol/membership", "TestFoundersWithLostTablesStartNoNetwork"), []edit{
			{"protocol/membership/persist.go", "IsProvisional: p.directory.tableState != lifecycle.TableEstablished,", ""},
		}},
		{"any peer's table replaces a lost one", detectByTest("protocol/membership", "TestFoundersWithLostTablesStartNoNetwork"), []edit{
			{"protocol/membership/heartbeat.go", "reply.IsTableEstablished && ", ""},
		}},
		{"the first lease precedes the save of the table", detectByTest("protocol/membership", "TestFirstLeaseFollowsTheSaveOfTheTable"), []edit{
			{"protocol/membership/directory.go", "= lifecycle.TableEstablished, saved", "= lifecycle.TableEstablished, nil"},
		}},
		{"two old tables replace a lost one", detectByTest("protocol/membership", "TestFoundersWithLostTablesStartNoNetwork"), []edit{
			{"rules/lifecycle/table.go", "quorum.OverOneThird(panelSize)", "quorum.OneThird(panelSize)"},
		}},
		{"a lease precedes the save of a recovered table", detectByTest("protocol/membership", "TestRecoveredTableIsSavedBeforeTheLease"), []edit{
			{"protocol/membership/directory.go", "d.state.SaveChanges()", "error(nil)"},
		}},
		{"a lost table grants leases", detectByTest("protocol/membership", "TestLostTableNeitherGrantsNorTakesALease"), []edit{
			{"protocol/membership/grantor.go", " && g.directory.tableState.AllowsLeases()", ""},
		}},
		{"a lost table takes a lease", detectByTest("protocol/membership", "TestLostTableNeitherGrantsNorTakesALease"), []edit{
			{"protocol/membership/lease.go", " || !l.directory.tableState.AllowsLeases()", ""},
		}},
	})
}
