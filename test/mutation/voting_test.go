package mutation

func init() {
	byEnumeration := detectByTest("voting", "TestEveryCombinationOfFates/intact entrant")
	byLapses, byKeys := detectByTest("voting", "TestEveryWriteDuringALapse"), detectByTest("voting", "TestFaultyHoldersAreCountedForEachKey")
	registerMutations("voting", []mutation{
		{"2 complete sources", byEnumeration, []edit{{"voting/entrant.go", "len(selected)+1 ==", "len(selected)+2 =="}}},
		{"lying successors complete a cell", detectByTest("sim", "TestLyingSuccessorsHideNoRecord/2 liars"), []edit{{"voting/entrant.go", "quorum.Intersecting+quorum.MaxMissing ||", "quorum.Intersecting+quorum.MaxMissing-1 ||"}}},
		{"old members count as entrants", detectByTest("sim", "TestOldEvictionsDoNotBlockEmptyDisks"), []edit{{"voting/entrant.go", "if !isReported && (", "if false && !isReported && ("}}},
		{"lying newcomer dismisses a holder", detectByTest("sim", "TestLyingNewcomerHidesNoRecord"), []edit{{"voting/faulty.go", "continuous = slices.DeleteFunc(continuous, s.isEntrant)", ""}}},
		{"5 faulty holders", byEnumeration, []edit{{"voting/faulty.go", ">= quorum.Write", "> quorum.Write"}}},
		{"4 faulty holders are too many", byEnumeration, []edit{
			{"voting/faulty.go", ">= quorum.Write", ">= quorum.Write-1"},
		}},
		{"2 nearer sources dismiss a holder", byLapses, []edit{{"voting/faulty.go", "nearerCount >=", "nearerCount+1 >="}}},
		{"farther sources dismiss a holder", byLapses, []edit{{"voting/faulty.go", "key, source, holder", "key, holder, source"}}},
		{"no source dismisses a holder", detectByTest("sim", "TestDisplacedSuccessorRaisesNoLossAlarm"), []edit{{"voting/faulty.go", "nearerCount++", ""}}},
		{"restarted source is continuous", byKeys, []edit{{"voting/faulty.go", "case r.Disk == DiskSuspect:", "case false:"}}},
		{"first part of a cell decides all of it", byKeys, []edit{{"voting/faulty.go", "part.Last = overlap.Last", ""}}},
		{"one evicted holder is ignored", byEnumeration, []edit{{"voting/verdict.go", "len(verdict.Evicted) == 0", "len(verdict.Evicted) <= 1"}}},
		{"unreadable disk counts as listed", byEnumeration, []edit{{"voting/verdict.go", " && len(verdict.Unreadable) == 0", ""}}},
		{"forgotten eviction is ignored", detectByTest("voting", "TestEveryCombinationOfFates/empty entrant"), []edit{{"voting/verdict.go", "s.appendForgottenEvictions(verdict.Evicted)", "verdict.Evicted"}}},
		{"source without history accounts for an eviction", detectByTest("voting", "TestSourceWithoutAHistoryAccountsForNoEviction"), []edit{{"voting/forgotten.go", "s.Report.HasHistory && ", ""}}},
		{"snapshot accounts for a later eviction", detectByTest("voting", "TestNearbyEvictions"), []edit{{"voting/forgotten.go", " && known.Incarnation >= evicted.Incarnation", ""}}},
		{"unknown returner is ignored", detectByTest("voting", "TestNearbyEvictions"), []edit{{"voting/verdict.go", "s.appendSilentReturners(verdict.Silent)", "verdict.Silent"}}},
		{"report omits nearby evictions", detectByTest("sim", "TestLossOfAWholeGroupDoesNotHideEvictedHolders/revocations after a repair"), []edit{
			{"membership/publish.go", "view.evicted = c.evicted", ""},
		}},
		{"silent holder confirms a first tenure", detectByTest("voting", "TestFirstTenureSinceARestartIsNotSuspect"), []edit{{"voting/verdict.go", "len(v.Silent) == 0 && ", ""}}},
		{"absent vote outlasts its lease", detectByTest("sim", "TestAbsentVoteDoesNotOutlastItsLease/lapse true"), []edit{{"replication/read.go", " || latest.LeasedAt != standing.LeasedAt", ""}}},
		{"nearby members revive a resolved holder", detectByTest("sim", "TestResolvedHolderIsNotAdoptedFromNearbyMembers"), []edit{
			{"replication/reconcile.go", "slices.DeleteFunc(c.adoptable,", "slices.DeleteFunc(verdict.FormerHolders,"},
		}},
		{"unconfirmed newcomer completes a cell", detectByTest("sim", "TestForgottenNewcomersGiveNoAbsentVote/lapse false"), []edit{
			{"replication/reconcile.go", " || c.standing.Unconfirmed.Overlaps(keys)", ""},
		}},
		{"list from a restored disk covers a source", detectByTest("sim", "TestListFromARestoredDiskDoesNotCoverASource"), []edit{
			{"replication/difference.go", "page.DiskEpoch != d.diskEpoch || ", ""},
		}},
		{"revoked holder is ignored", byEnumeration, []edit{{"voting/verdict.go", "presence == PresenceResolved", "presence >= PresenceGone"}}},
		{"displaced holder is ignored", byEnumeration, []edit{{"voting/verdict.go", "countPresent(tenure.Position, holder.Keys)", ""}}},
		{"restarted former holder is trusted", byEnumeration, []edit{{"voting/verdict.go", "holder != nil && s.Report.Disk == DiskUnverified", "false"}}},
		{"lost records leave the disk trusted", byEnumeration, []edit{{"voting/ledger.go", "\tl.DistrustDisk(keys)\n", ""}}},
		{"incomplete node resolves an eviction", byEnumeration, []edit{{"voting/ledger.go", "l.previouslyComplete.Covers(keys) && ", ""}}},
		{"node resolves its own former holder", byEnumeration, []edit{{"voting/ledger.go", " && !l.isFormerHolder(position, keys)", ""}}},
		{"incomplete comparison verifies the disk", byEnumeration, []edit{{"voting/ledger.go", "if isComplete && !l.", "if !l."}}},
		{"incomplete comparison drops former holders", detectByTest("voting", "TestCellsSettleSeparately"), []edit{{"voting/ledger.go", "isComplete && l.resolveFormerHolders", "l.resolveFormerHolders"}}},
		{"restart forgets former holders", detectByTest("voting", "TestRestartKeepsFormerHoldersAndDeadlines"), []edit{
			{"voting/saved.go", "l.AddFormerHolder(holder.Tenure, holder.Keys, clock.Now)", "_ = holder"},
		}},
		{"comparison resolves a later departure", detectByTest("voting", "TestComparisonIgnoresLaterEvents"), []edit{{"voting/ledger.go", "holder.since <= finished.Epoch && ", ""}}},
		{"comparison verifies a later loss", detectByTest("voting", "TestComparisonIgnoresLaterEvents"), []edit{{"voting/ledger.go", "return epoch < l.distrustEpoch", "return false"}}},
		{"node with lost records resolves an eviction", detectByTest("voting", "TestResolvedEvictions"), []edit{
			{"voting/ledger.go", "l.previouslyComplete = l.previouslyComplete.Subtract(keys)", ""},
		}},
		{"restarted node resolves a new eviction", detectByTest("voting", "TestResolvedEvictions"), []edit{
			{"voting/ledger.go", " && !slices.Contains(l.laterEvictions, position)", ""},
		}},
		{"deferral with 5 holders", detectByTest("sim", "TestDeferralEnds/silent holder"), []edit{{"voting/deferral.go", "holderCount < quorum.Proof", "holderCount < quorum.Write"}}},
		{"stalled member counts as a holder", detectByTest("sim", "TestSecondEvictionIsRepairedToSixCopies/next takes over"), []edit{
			{"replication/deferral.go", "missingBytes[position] >= previousBytes", "missingBytes[position] > previousBytes"},
		}},
		{"deferred cell votes after a restart", detectByTest("sim", "TestRefusedReceiptEndsASuspension"), []edit{{"voting/state.go", "return StateSuspended", "return StateDeferred"}}},
	})
}
