package mutation

func init() {
	const (
		table, compaction = "protocol/membership/membertable/table.go", "protocol/membership/membertable/compaction.go"
		roster, persist   = "protocol/membership/memberview/roster.go", "protocol/membership/persist.go"
		store, bases      = "protocol/membership/statestore/store.go", "protocol/membership/statestore/bases.go"
	)
	byRings := detectByTest("core/placement", "TestRingsMatchTheOracle")
	byTable := detectByTest("protocol/membership/membertable", "TestTableMatchesTheOracle")
	byView := detectByTest("protocol/membership/memberview", "TestViewMatchesTheOracle")
	byMembership := func(name string) detector { return detectByTest("protocol/membership", name) }
	byFaults := byMembership("TestSavedChangesSurviveAFaultAtEveryOperation/with compactions")
	registerMutations("memberbase", []mutation{
		{"a base opens with any hash", detectByTest("core/memberbase", "TestDamagedBaseDoesNotOpen"), []edit{{"core/memberbase/base.go", "actual != expected {", "actual != expected && false {"}}},
		{"a write changes the mapped pages", detectByTest("platform/vfs", "TestMappingOutlastsChangesOfItsFile/overwrite"), []edit{{"platform/vfs/mapping_linux.go", "leased.makePrivate()", ""}}},
		{"a group with a newcomer is unsorted", byRings, []edit{{"core/placement/ring.go", "slices.SortFunc(positions, Position.Compare)", ""}}},
		{"a member keeps its former prefixes", byRings, []edit{{"core/placement/roles.go", "case change.Role != RoleNone && ", "case false && "}}},
		{"a replaced record of the base is found", byTable, []edit{{table, "return t.records.replaced.Get(slot) == nil", "return true"}}},
		{"a compaction drops a concurrent record", byTable, []edit{{compaction, "overlay[compacted.member.Position()].Member == compacted.member", "true"}}},
		{"a compaction forgets heartbeats", byTable, []edit{{compaction, "contacts.Set(slot, t.getBaseContact(compacted.slot))", ""}}},
		{"a compaction moves a record", byTable, []edit{{compaction, "base.internMember(slot, compacted.member); ", ""}}},
		{"a view keeps the panels of other members", byView, []edit{{roster, "r.activeEpoch++", ""}}},
		{"a view counts a replaced record", byView, []edit{{roster, "r.census.CountMember(previous, -1)", ""}}},
		{"the subjects are never listed again", detectByTest("protocol/membership/memberview", "TestAffectedMembersAreFoundAfterTheNeighborsHaveDeparted"), []edit{
			{"protocol/membership/memberview/subjects.go", "len(nearby.Subtract(c.points)) > 0", "c.points == nil"},
		}},
		{"a heartbeat of a member in the base is forgotten", byMembership("TestHeartbeatsOfMembersInTheBaseAreRemembered"), []edit{{table, "t.baseContacts.Set(slot, contact)", "_ = slot"}}},
		{"a retired member of the base returns", byMembership("TestRetiredMemberOfTheBaseStaysForgotten"), []edit{{persist, "p.directory.table.RemoveMember(position)", "_ = position"}}},
		{"a revocation in the base is not counted", byMembership("TestRevocationsInTheBaseAreCountedAfterARestart"), []edit{{persist, "p.grants.revocations.AddMember(revocation, nil)", "_ = revocation"}}},
		{"a table loads without its base", byMembership("TestDamagedBaseLosesTheTableUnlessItIsTheFounders"), []edit{
			{store, "saved.Base, tableErr = s.bases.openNamed(*table.Base); tableErr != nil", "saved.Base, _ = s.bases.openNamed(*table.Base); false"},
		}},
		{"another base stands for a damaged one", byMembership("TestDamagedBaseLosesTheTableUnlessItIsTheFounders"), []edit{{bases, " && founders.GetHash() == hash", ""}}},
		{"an unreadable base counts as damaged", byMembership("TestUnreadableBaseFailsTheStart"), []edit{
			{"protocol/membership/statefile/base.go", "errors.Is(err, fs.ErrNotExist)", "err != nil || errors.Is(err, fs.ErrNotExist)"},
		}},
		{"a base that was damaged at run time stays so", byMembership("TestBaseThatIsDamagedWhileTheNodeRunsIsWrittenAgain"), []edit{{store, "s.bases.repairFile(state.Base)", "error(nil)"}}},
		{"the reserve has no room for a base", byMembership("TestTableOfConstantSizeIsSavedOnAFullFilesystem"), []edit{{store, " + s.bases.currentBytes", ""}}},
		{"a compaction gets no ballast", byMembership("TestTableOfConstantSizeIsSavedOnAFullFilesystem"), []edit{
			{"protocol/membership/statefile/base.go", "quota.PriorityReserve, account.RetryWithReserve", "quota.PriorityReserve, func(write func() error) error { return write() }"},
		}},
		{"a full quota keeps a base damaged", byMembership("TestDamagedBaseIsWrittenAgainAtAFullQuota"), []edit{
			{"protocol/membership/statefile/base.go", "quota.PriorityReserve", "quota.PriorityRepair"},
		}},
		{"a log follows a compaction", byFaults, []edit{{store, "s.changeCount.Load())) || shouldRewrite", "s.changeCount.Load())) && false || shouldRewrite"}}},
		{"the former base is removed too early", byFaults, []edit{{store, "err := s.bases.repairFile(state.Base)", "s.bases.removeOthers(state.Base)\n\terr := s.bases.repairFile(state.Base)"}}},
	})
}
