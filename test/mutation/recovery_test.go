package mutation

func init() {
	inMembership := func(test string) detector { return detectByTest("protocol/membership", test) }
	registerMutations("recovery", []mutation{
		{"a public key marks a first start", detectByTest("testing/sim", "TestPublicKeyInFirstStartStartsNoNetwork"), []edit{
			{"protocol/membership/statefile/firststart.go", `"%x", key.Sign([]byte(firstStartDomain))`, `"%v", key.Public()`},
		}},
		{"an unanswered member is no possible holder", detectByTest("testing/sim", "TestRecoveryWaitsForStoppedHolders"), []edit{
			{"rules/voting/unanswered.go", "min(v.Outcome, OutcomeIncomplete)", "v.Outcome"},
		}},
		{"a restart forgets the unanswered members", detectByTest("testing/sim", "TestRecoveryWaitsForStoppedHolders"), []edit{
			{"protocol/membership/persist.go", "p.directory.setSnapshot(snapshot)", ""},
		}},
		{"a generation starts beside a leased side", detectByTest("testing/sim", "TestRecoveryWaitsForALeasedSide"), []edit{
			{"rules/lease/generation.go", "return s.HasStarted ||", "return true ||"},
		}},
		{"a generation starts with 5 unanswered members", inMembership("TestGenerationWaitsForFiveUnansweredMembers"), []edit{
			{"rules/lease/generation.go", "< quorum.Write", "<= quorum.Write"},
		}},
		{"the declaration ends the wait at once", inMembership("TestGenerationWaitsForFiveUnansweredMembers"), []edit{
			{"rules/lease/generation.go", " && s.Elapsed >= leaseDuration", ""},
		}},
		{"the authority's record counts as an answer", inMembership("TestEvictionOfAFounderIsNoAnswer"), []edit{
			{"protocol/membership/recovery/progress.go", "!member.IsFounderRecord()", "true"},
		}},
		{"a pending revocation counts as an answer", inMembership("TestOnlyAnAcceptedLossReplacesAnAnswer"), []edit{
			{"protocol/membership/recovery/progress.go", " && !member.IsPendingRevocation()", ""},
		}},
		{"a record of an earlier generation counts as an answer", inMembership("TestOnlyAnAcceptedLossReplacesAnAnswer"), []edit{
			{"protocol/membership/recovery/progress.go", " && generation.Includes(member.Incarnation)", ""},
		}},
		{"every ledger counts as current", detectByTest("testing/sim", "TestRecoveryFromAnOldLedgerWaitsForUnlistedHolders"), []edit{
			{"protocol/membership/recovery/progress.go", "if snapshot.MayOmitMembers {", "if false {"},
		}},
		{"snapshots end the wait for unlisted members", detectByTest("protocol/membership/recovery", "TestOnlyTheAuthorityEndsTheWaitForUnlistedMembers"), []edit{
			{"protocol/membership/recovery/progress.go", "if p.unlistedState == stateUnanswered {", "if false {"},
		}},
		{"a member that has started is declared lost", detectByTest("cli/authority", "TestSilentLossDeclaresOnlySilentMembersOfTheCurrentGeneration"), []edit{
			{"cli/authority/silentloss.go", "isInTable[member.Position] = true", "isInTable[member.Position] = false"},
		}},
		{"a declared loss applies to any snapshot", detectByTest("core/identity", "TestSilentLossAppliesOnlyToItsSnapshot"), []edit{
			{"core/identity/silentloss.go", " || statement.Sequence != uint64(header.Generation)", ""},
		}},
		{"a declared loss leaves a former holder", detectByTest("testing/sim", "TestSilentLossEndsTheWaitAndExcludesNobody"), []edit{
			{"protocol/membership/directory.go", ", known == nil && d.recovery.IsDeclaredLost(tenure)", ""},
		}},
		{"only the time orders a voiding", detectByTest("cli/authority", "TestUninformedAuthorityUndoesNoVoiding"), []edit{
			{"core/identity/void.go", "rankAdmittedBy | uint64(issuedAt)", "uint64(issuedAt)"},
		}},
		{"a starting node dials no departed member", detectByTest("testing/sim", "TestEarlierGenerationDialsMembersThatHaveLeft"), []edit{
			{"protocol/membership/probe/prober.go", "for p.probeAbsentAtStart(); ; {", "for {"},
		}},
		{"a recovery misses retired first records", detectByTest("testing/sim", "TestRecoveryFindsMembersThatJoinedAfterASnapshot"), []edit{
			{"rules/lifecycle/table.go", "return !hasHeldLease &&", "return false && !hasHeldLease &&"},
		}},
		{"a revocation answers for every position of its key", detectByTest("protocol/membership/recovery", "TestAnswerCoversEveryPositionOfItsKey"), []edit{
			{"protocol/membership/recovery/progress.go", "member.State != identity.StateRevoked && slices", "slices"},
		}},
		{"nobody dials an unanswered member", detectByTest("testing/sim", "TestRecoveryReachesMembersThatStartWithOldTables"), []edit{
			{"protocol/membership/recovery/answerpoll.go", "client.Runtime.Go(func() { poll.runProbes(probeInterval) })", ""},
		}},
		{"any process relies on a snapshot", inMembership("TestOldSnapshotStartsNoNetwork"), []edit{
			{"rules/lifecycle/snapshot.go", "return TableLost", "return TableEstablished"},
		}},
		{"a lease outlasts its generation", inMembership("TestSnapshotEndsTheLeaseAndTheHistoryAtOnce"), []edit{
			{"protocol/membership/generation.go", "g.leases.dropLease()", ""},
		}},
		{"a history outlasts its generation", inMembership("TestSnapshotEndsTheLeaseAndTheHistoryAtOnce"), []edit{
			{"protocol/membership/generation.go", "record.RangeSet{record.FullRange}", "record.RangeSet{}"},
		}},
		{"incomplete cells delay the catch-up of other rings", detectByTest("testing/sim", "TestRecoveredMembersVoteOnAllRingsBesideSilentOnes"), []edit{
			{"protocol/replication/repair/scheduler.go", "waiting.Subtract(slow)", "waiting"},
		}},
		{"the backoff of heartbeats outlasts its generation", detectByTest("testing/sim", "TestRecoveredMembersVoteOnAllRingsBesideSilentOnes"), []edit{
			{"protocol/membership/heartbeat.go", "current != generation {", "current < generation {"},
		}},
		{"a generation is reused", inMembership("TestOnlyALaterGenerationIsAccepted"), []edit{
			{"protocol/membership/generation.go", "snapshot.Generation <= current", "snapshot.Generation < current"},
		}},
		{"a generation drops the revocations", inMembership("TestRecoveryKeepsARevocationThatTheAuthorityLacks"), []edit{
			{"protocol/membership/generation.go", "previous.ListEveryRevocation()", "previous.ListEveryRevocation()[:0]"},
		}},
	})
}
