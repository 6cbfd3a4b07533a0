package mutation

func init() {
	registerMutations("lease", []mutation{
		{"lease on 3 leased grants", detectByTest("lease", "TestLeaseAndEvictionQuorumsIntersect"), []edit{
			{"lease/rules.go", "&& t.LeasedCount >= ", "&& t.LeasedCount+1 >= "},
		}},
		{"clock misses a suspend", detectByTest("sched", "TestOffsetClockCountsSuspend"), []edit{
			{"sched/clock.go", "age >= 0 && ", ""},
		}},
		{"eviction on 5 witnesses", detectByTest("lease", "TestLeaseAndEvictionQuorumsIntersect"), []edit{
			{"lease/rules.go", "t.WitnessCount >= quorum.Over", "t.WitnessCount+1 >= quorum.Over"},
		}},
		{"eviction on 12 votes with 10 witnesses", detectByTest("lease", "TestLeaseAndEvictionQuorumsIntersect"), []edit{
			{"lease/rules.go", "< quorum.LeasedGrants", "<= quorum.LeasedGrants"},
		}},
		{"eviction by the size of a shrunken panel", detectByTest("lease", "TestLeaseAndEvictionQuorumsIntersect"), []edit{
			{"lease/rules.go", "max(t.KnownPanelSize, t.PanelSize)", "t.PanelSize"},
		}},
		{"lapsed lease resumes with any panel", detectByTest("sim", "TestEvictionsInBothDirectionsGiveNoAbsentVote/no restart"), []edit{
			{"lease/holder.go", "hasLease || r.excludesEviction()", "true"},
		}},
		{"restart forgets the basis of the lease", detectByTest("membership", "TestLeaseBasisSurvivesARestart"), []edit{
			{"membership/persist.go", "= latest.LeaseBasis,", "= lease.Basis{},"},
		}},
		{"assumed eviction has no successors", detectByTest("sim", "TestEvictionsInBothDirectionsGiveNoAbsentVote/no restart"), []edit{
			{"membership/lease.go", "s.changeLedger(s.addUnknownSuccessors)", ""},
		}},
		{"later incarnation counts as the basis", detectByTest("lease", "TestLapsedLeaseResumesOnlyWithItsBasis"), []edit{
			{"lease/holder.go", "r.isBasisIntact = false", ""},
		}},
		{"raised incarnation keeps its basis", detectByTest("lease", "TestLapsedLeaseResumesOnlyWithItsBasis"), []edit{
			{"lease/holder.go", "!r.isBasisSuperseded() && ", ""},
		}},
		{"duplicate process keeps its lease", detectByTest("membership", "TestSecondProcessWithOneKeyEndsTheLease"), []edit{
			{"membership/lease.go", "s.leases.isDuplicated || !round", "!round"},
		}},
		{"directory of another network loads", detectByTest("membership", "TestDirectoryOfAnotherNetworkIsRefused"), []edit{
			{"membership/persist.go", "latest.checkAuthority(s.network.Authority)", "error(nil)"},
		}},
		{"unreadable votes count as none", detectByTest("membership", "TestReadErrorFailsTheStart"), []edit{
			{"membership/statestore.go", " || errors.Is(err, errUnreadable)", ""},
		}},
		{"votes in a stale cell", detectByTest("sim", "TestSlowReturnTakesStaleCellsOver/complete group"), []edit{
			{"membership/publish.go", "standing.Ledger.InterruptKeys(stale)", ""},
		}},
		{"stale cell is taken over beside a silent member", detectByTest("sim", "TestSlowReturnTakesStaleCellsOver/silent member"), []edit{
			{"replication/deferral.go", "other == nil || !other.IsWholeCopy", "other != nil && !other.IsWholeCopy"},
		}},
		{"edited founder loads", detectByTest("identity", "TestParseNetworkRejectsEditedRecords"), []edit{
			{"identity/network.go", "\"founders\", network.Founders", "\"founders\", nil"},
		}},
		{"late reply starts a lease", detectByTest("membership", "TestLateRepliesExtendALeaseButStartNone"), []edit{
			{"membership/lease.go", "isLate && !standing.HasLease(now)", "false"}, {"membership/heartbeat.go", "return s.hasLease() && s.GetStanding()", "return s.GetStanding()"},
		}},
		{"saved ledger lags behind the table", detectByTest("membership", "TestSavedLedgerIncludesAChangeThatIsBeingPublished"), []edit{
			{"membership/persist.go", "s.publishVersion(s.urgentVersion)", ""},
		}},
	})
}
