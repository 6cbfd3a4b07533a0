package mutation

func init() {
	registerMutations("lease", []mutation{
		{"lease on 3 leased grants", detectByTest("rules/lease", "TestLeaseAndEvictionQuorumsIntersect"), []edit{
			{"rules/lease/rules.go", "&& t.LeasedCount >= ", "&& t.LeasedCount+1 >= "},
		}},
		{"clock misses a suspend", detectByTest("platform/sched", "TestOffsetClockCountsSuspend"), []edit{
			{"platform/sched/clock.go", "age >= 0 && ", ""},
		}},
		{"eviction on 5 witnesses", detectByTest("rules/lease", "TestLeaseAndEvictionQuorumsIntersect"), []edit{
			{"rules/lease/rules.go", "t.WitnessCount >= quorum.Over", "t.WitnessCount+1 >= quorum.Over"},
		}},
		{"eviction on 12 votes with 10 witnesses", detectByTest("rules/lease", "TestLeaseAndEvictionQuorumsIntersect"), []edit{
			{"rules/lease/rules.go", "< quorum.LeasedGrants", "<= quorum.LeasedGrants"},
		}},
		{"eviction by the size of a shrunken panel", detectByTest("rules/lease", "TestLeaseAndEvictionQuorumsIntersect"), []edit{
			{"rules/lease/rules.go", "max(t.KnownPanelSize, t.PanelSize)", "t.PanelSize"},
		}},
		{"lapsed lease resumes with any panel", detectByTest("testing/sim", "TestEvictionsInBothDirectionsGiveNoAbsentVote/no restart"), []edit{
			{"rules/lease/holder.go", "hasLease || r.excludesEviction()", "true"},
		}},
		{"restart forgets the basis of the lease", detectByTest("protocol/membership", "TestLeaseBasisSurvivesARestart"), []edit{
			{"protocol/membership/lease.go", "= saved.LeaseBasis,", "= lease.Basis{},"},
		}},
		{"assumed eviction has no successors", detectByTest("testing/sim", "TestEvictionsInBothDirectionsGiveNoAbsentVote/no restart"), []edit{
			{"protocol/membership/lease.go", "l.publisher.changeLedger(l.addUnknownSuccessors)", ""},
		}},
		{"later incarnation counts as the basis", detectByTest("rules/lease", "TestLapsedLeaseResumesOnlyWithItsBasis"), []edit{
			{"rules/lease/holder.go", "r.isBasisIntact = false", ""},
		}},
		{"a restored member counts as the basis", detectByTest("rules/lease", "TestRolledBackGrantorsRestartNoLease"), []edit{
			{"rules/lease/holder.go", " && !isRolledBack", " && (true || isRolledBack)"},
		}},
		{"the saved counter never grows", detectByTest("testing/sim", "TestCutOffMembersNoticeOlderBackups"), []edit{
			{"protocol/membership/statestore/store.go", "s.counter.Add(1)", ""},
		}},
		{"a restart resets the saved counter", detectByTest("testing/sim", "TestOutageBesideThreeRunningMembersNeedsNoRevocation"), []edit{
			{"protocol/membership/statestore/store.go", "max(states[len(states)-1].Counter, 1)", "1"},
		}},
		{"raised incarnation keeps its basis", detectByTest("rules/lease", "TestLapsedLeaseResumesOnlyWithItsBasis"), []edit{
			{"rules/lease/holder.go", "!r.isBasisSuperseded() && ", ""},
		}},
		{"duplicate process keeps its lease", detectByTest("protocol/membership", "TestSecondProcessWithOneKeyEndsTheLease"), []edit{
			{"protocol/membership/lease.go", "l.isDuplicated || !round", "!round"},
		}},
		{"directory of another network loads", detectByTest("protocol/membership", "TestDirectoryOfAnotherNetworkIsRefused"), []edit{
			{"protocol/membership/persist.go", "latest.CheckAuthority(p.network.Authority)", "error(nil)"},
		}},
		{"unreadable votes count as none", detectByTest("protocol/membership", "TestReadErrorFailsTheStart"), []edit{
			{"protocol/membership/statefile/state.go", " || errors.Is(err, errUnreadable)", ""},
		}},
		{"votes in a stale cell", detectByTest("testing/sim", "TestSlowReturnTakesStaleCellsOver/complete group"), []edit{
			{"protocol/membership/publish.go", "localState.Ledger.InterruptKeys(stale)", ""},
		}},
		{"stale cell is taken over beside a silent member", detectByTest("testing/sim", "TestSlowReturnTakesStaleCellsOver/silent member"), []edit{
			{"protocol/replication/repair/deferral.go", "other == nil || !other.IsWholeCopy", "other != nil && !other.IsWholeCopy"},
		}},
		{"any signature covers the founders", detectByTest("core/identity", "TestParseNetworkRejectsEditedRecords"), []edit{
			{"core/identity/network.go", " && n.Authority.Verify(n.buildFoundersMessage(), *n.FoundersSignature)", ""},
		}},
		{"edited founder loads", detectByTest("core/identity", "TestParseNetworkRejectsEditedRecords"), []edit{
			{"core/identity/network.go", "\"founders\", n.Founders", "\"founders\", nil"},
		}},
		{"late reply starts a lease", detectByTest("protocol/membership", "TestLateRepliesExtendALeaseButStartNone"), []edit{
			{"protocol/membership/lease.go", "isLate && !localState.HasLease(now)", "false"}, {"protocol/membership/lease.go", "return l.publisher.hasLease() && l.publisher.GetLocalState()", "return l.publisher.GetLocalState()"},
		}},
		{"saved ledger lags behind the table", detectByTest("protocol/membership", "TestSavedLedgerIncludesAChangeThatIsBeingPublished"), []edit{
			{"protocol/membership/persist.go", "p.views.publishVersion(p.views.urgentVersion)", ""},
		}},
	})
}
