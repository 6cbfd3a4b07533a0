package mutation

func init() {
	byEnumeration := detectByTest("rules/voting", "TestEveryCombinationOfFates/intact entrant")
	byLapses, byKeys := detectByTest("rules/voting", "TestEveryWriteDuringALapse"), detectByTest("rules/voting", "TestFaultyHoldersAreCountedForEachKey")
	registerMutations("voting", []mutation{
		{"2 complete sources", byEnumeration, []edit{{"rules/voting/entrant.go", "len(selected)+1 ==", "len(selected)+2 =="}}},
		{"lying successors complete a cell", detectByTest("testing/sim", "TestLyingSuccessorsHideNoRecord/2 liars"), []edit{{"rules/voting/entrant.go", "quorum.Intersecting+quorum.MaxMissing ||", "quorum.Intersecting+quorum.MaxMissing-1 ||"}}},
		{"old members count as entrants", detectByTest("rules/voting", "TestFurtherSourceKeepsACredibleQuorum"), []edit{{"rules/voting/entrant.go", "if !isReported && (", "if false && !isReported && ("}}},
		{"only 5 complete members decide a cell", detectByTest("testing/sim", "TestFourCompleteMembersDecideWithoutCheckpoints"), []edit{{"rules/voting/entrant.go", "if !isReported && (", "if false && !isReported && ("}}},
		{"lying newcomer dismisses a holder", detectByTest("testing/sim", "TestLyingNewcomerHidesNoRecord"), []edit{{"rules/voting/faulty.go", "continuous = slices.DeleteFunc(continuous, s.isEntrant)", "continuous = slices.Clip(continuous)"}}},
		{"5 faulty holders", byEnumeration, []edit{{"rules/voting/faulty.go", ">= quorum.Write", "> quorum.Write"}}},
		{"4 faulty holders are too many", byEnumeration, []edit{
			{"rules/voting/faulty.go", ">= quorum.Write", ">= quorum.Write-1"},
		}},
		{"2 nearer sources dismiss a holder", byLapses, []edit{{"rules/voting/faulty.go", "nearerCount >=", "nearerCount+1 >="}}},
		{"farther sources dismiss a holder", byLapses, []edit{{"rules/voting/faulty.go", "keys, source, holder", "keys, holder, source"}}},
		{"no source dismisses a holder", detectByTest("testing/sim", "TestDisplacedSuccessorRaisesNoLossAlarm"), []edit{{"rules/voting/faulty.go", "nearerCount++", ""}}},
		{"restarted source is continuous", byKeys, []edit{{"rules/voting/faulty.go", "case r.Disk == DiskSuspect:", "case false:"}}},
		{"first part of a cell decides all of it", byKeys, []edit{{"rules/voting/faulty.go", "part.Last = overlap.Last", ""}}},
		{"one evicted holder is ignored", byEnumeration, []edit{{"rules/voting/verdict.go", "len(verdict.Evicted) == 0", "len(verdict.Evicted) <= 1"}}},
		{"unreadable disk counts as listed", byEnumeration, []edit{{"rules/voting/verdict.go", " && len(verdict.Unreadable) == 0", ""}}},
		{"forgotten eviction is ignored", detectByTest("rules/voting", "TestEveryCombinationOfFates/empty entrant"), []edit{{"rules/voting/verdict.go", "s.appendForgottenEvictions(verdict.Evicted)", "verdict.Evicted"}}},
		{"unknown omitted evictions are ignored", detectByTest("rules/voting", "TestOmittedEvictionsHideNoHolder"), []edit{{"rules/voting/verdict.go", "!s.hasOmittedEvictions() && ", ""}}},
		{"omitted evictions leave no mark", detectByTest("rules/voting", "TestOmittedEvictionsHideNoHolder"), []edit{
			{"core/cellreport/report.go", "NearbyEvictions{IsOmitted: true}", "NearbyEvictions{}"},
		}},
		{"omitted evictions are not requested", detectByTest("testing/sim", "TestLongListOfEvictionsIsRequestedApart"), []edit{
			{"protocol/replication/comparison/reconcile.go", "\t\tc.askForOmittedEvictions()\n", ""},
		}},
		{"unknown returner is ignored", detectByTest("rules/voting", "TestNearbyEvictions"), []edit{{"rules/voting/verdict.go", "s.appendSilentReturners(verdict.Silent)", "verdict.Silent"}}},
		{"report omits nearby evictions", detectByTest("testing/sim", "TestLossOfAWholeGroupDoesNotHideEvictedHolders/revocations after a repair"), []edit{
			{"protocol/membership/memberview/view.go", "v.listEvictedNear(keys, nearbyActiveCount)", "[]*identity.Member{}"},
			{"protocol/membership/memberview/distant.go", "v.CountEvicted() > 0", "false"},
		}},
		{"view omits its list of evicted members", detectByTest("protocol/membership/memberview", "TestEvictionIndexAgreesWithAScan"), []edit{
			{"protocol/membership/memberview/view.go", "v.walkRecords(v.roster.evicted.WalkSuccessors(", "v.walkRecords(v.roster.left.WalkSuccessors("},
		}},
		{"silent holder confirms a first tenure", detectByTest("rules/voting", "TestFirstTenureSinceARestartIsNotSuspect"), []edit{{"rules/voting/verdict.go", "len(v.Silent) == 0 && ", ""}}},
		{"absent vote outlasts its lease", detectByTest("testing/sim", "TestAbsentVoteDoesNotOutlastItsLease/lapse true"), []edit{{"protocol/replica/read.go", " || latest.LeasedAt != localState.LeasedAt", ""}}},
		{"nearby members revive a resolved holder", detectByTest("testing/sim", "TestResolvedHolderIsNotAdoptedFromNearbyMembers"), []edit{
			{"protocol/replication/comparison/reconcile.go", "slices.DeleteFunc(c.adoptable,", "slices.DeleteFunc(verdict.FormerHolders,"},
		}},
		{"unconfirmed newcomer completes a cell", detectByTest("testing/sim", "TestForgottenNewcomersGiveNoAbsentVote/lapse false"), []edit{
			{"protocol/replication/comparison/reconcile.go", " || c.localState.Unconfirmed.Overlaps(keys)", ""},
		}},
		{"list from a restored disk covers a source", detectByTest("testing/sim", "TestListFromARestoredDiskDoesNotCoverASource"), []edit{
			{"protocol/replication/comparison/difference.go", "page.DiskEpoch != d.diskEpoch || ", ""},
		}},
		{"revoked holder is ignored", byEnumeration, []edit{{"rules/voting/verdict.go", "presence != PresenceMember && s.IsCovered(tenure)", "presence != PresenceMember && s.IsCovered(tenure), presence == PresenceGone"}}},
		{"displaced holder is ignored", byEnumeration, []edit{{"rules/voting/verdict.go", "countPresent(tenure.Position, holder.Keys)", ""}}},
		{"restarted former holder is trusted", byEnumeration, []edit{{"rules/voting/verdict.go", "holder != nil && s.Report.Disk == DiskUnverified", "false"}}},
		{"lost records leave the disk trusted", byEnumeration, []edit{{"rules/voting/ledger.go", "\tl.DistrustDisk(keys)\n", ""}}},
		{"incomplete comparison verifies the disk", byEnumeration, []edit{{"rules/voting/ledger.go", "if isComplete && !l.", "if !l."}}},
		{"incomplete comparison drops former holders", detectByTest("rules/voting", "TestCellsSettleSeparately"), []edit{{"rules/voting/ledger.go", "isComplete && l.resolveFormerHolders", "l.resolveFormerHolders"}}},
		{"restart forgets former holders", detectByTest("rules/voting", "TestRestartKeepsFormerHoldersAndDeadlines"), []edit{
			{"rules/voting/saved.go", "l.AddFormerHolder(holder.Tenure, holder.Keys, clock.Now)", "_ = holder"},
		}},
		{"comparison resolves a later departure", detectByTest("rules/voting", "TestComparisonIgnoresLaterEvents"), []edit{{"rules/voting/ledger.go", "holder.since <= finished.Epoch && ", ""}}},
		{"comparison verifies a later loss", detectByTest("rules/voting", "TestComparisonIgnoresLaterEvents"), []edit{{"rules/voting/ledger.go", "return epoch < l.distrustEpoch", "return false"}}},
		{"stalled member counts as a holder", detectByTest("testing/sim", "TestSecondEvictionIsRepairedToSixCopies/next takes over"), []edit{
			{"protocol/replication/repair/deferral.go", "missingBytes[position] >= previousBytes", "missingBytes[position] > previousBytes"},
		}},
		{"deferred cell votes after a restart", detectByTest("testing/sim", "TestRefusedReceiptEndsASuspension"), []edit{{"rules/voting/state.go", "return StateSuspended", "return StateDeferred"}}},
	})
}
