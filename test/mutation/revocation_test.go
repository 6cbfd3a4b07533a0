package mutation

func init() {
	registerMutations("revocation", []mutation{
		{"revoked member counts as unleased", detectByTest("sim", "TestRevocationDuringPartitionEvictsNoLeaseHolder/one revocation"), []edit{
			{"membership/merge.go", "s.leases.revocations.addMember(member)", ""},
		}},
		{"newcomers hide the silent members", detectByTest("lease", "TestNoLeaseSurvivesAnEvictionAfterRevocationsAndJoins"), []edit{
			{"lease/hidden.go", "max(t.SilentCount, ", "max(0, "},
		}},
		{"newcomer counts as known to the subject", detectByTest("sim", "TestNewcomersHideNoRevokedGrantor"), []edit{
			{"membership/witness.go", "s.getSelf().Incarnation > 0 || s.getSelf().GetStateSequence() > 0", "false"},
		}},
		{"newcomers hide the revoked members", detectByTest("sim", "TestNewcomersHideNoRevokedGrantor"), []edit{
			{"membership/eviction.go", "int(vote.UnacknowledgedCount)", "int(vote.RevokedCount)"},
		}},
		{"five members may be unaware of a newcomer", detectByTest("sim", "TestJoinsAfterEvictionsDoNotSplitTheNetwork"), []edit{
			{"lease/rules.go", "quorum.Absent-1)", "quorum.Absent-1) + 1"},
		}},
		{"newcomers hide grants without a revocation", detectByTest("sim", "TestNewcomersEvictTheLostFounders"), []edit{
			{"lease/hidden.go", "revokedCount == 0 || ", ""},
		}},
		{"newcomer activates although it cannot be confirmed", detectByTest("membership", "TestNewcomerOfASmallNetworkWaitsForFivePossibleLeaseHolders"), []edit{
			{"membership/activation.go", "(round.reachSurveyed(surveyed) ||", "(true ||"},
		}},
		{"unseen revoked newcomer displaces nobody", detectByTest("membership", "TestUnseenRevokedNewcomerEndsCompleteness"), []edit{
			{"membership/ledger.go", " || member.State == identity.StateRevoked) &&", ") &&"},
		}},
		{"revoked key keeps a lease at another position", detectByTest("membership", "TestRevocationExcludesEveryPositionOfAKey"), []edit{
			{"membership/lease.go", " && !s.table.isKeyRevoked(senderKey)", ""},
		}},
		{"revoked key returns at another position", detectByTest("membership", "TestRevocationExcludesEveryPositionOfAKey"), []edit{
			{"membership/merge.go", "s.checkReturn(&member, known)", "nil"},
		}},
		{"unseen leavers displace only one by one", detectByTest("membership", "TestUnseenLeaversDisplaceTogether"), []edit{
			{"membership/ledger.go", "withLeavers = departure.unseenRing", ""},
		}},
		{"fixed position adds a ring", detectByTest("authority", "TestFixedPositionAddsNoRing"), []edit{
			{"authority/admit.go", "ringCount-1)", "ringCount)"},
		}},
		{"restart forgets the acknowledged revocations", detectByTest("membership", "TestRevocationCountsUntilTheSubjectHasIt"), []edit{
			{"membership/persist.go", "s.leases.revocations.restore(latest.Acknowledgements)", ""},
		}},
		{"newcomer always displaces a member", detectByTest("lease", "TestEvictionsThatHiddenGrantsAllow"), []edit{
			{"lease/hidden.go", "votes.PanelSize-t.newcomerCount", "votes.PanelSize"},
		}},
		{"two signers deny a revocation", detectByTest("lease", "TestNoLeaseSurvivesAnEvictionAfterRevocationsAndJoins"), []edit{
			{"lease/hidden.go", "min(quorum.MaxMissing, ", "min(1, "},
		}},
		{"any heartbeat acknowledges a revocation", detectByTest("membership", "TestRevocationCountsUntilTheSubjectHasIt"), []edit{
			{"membership/revocation.go", "digest != l.digest || ", ""},
		}},
		{"revoked member keeps its records", detectByTest("sim", "TestRevokedSideHandsItsRecordsOver"), []edit{
			{"replication/service.go", "s.Runtime.Go(s.runHandOver)", ""},
		}},
		{"hand-over trusts the evictions of revoked members", detectByTest("sim", "TestRevokedSideHandsItsRecordsOver/revoked majority that evicts"), []edit{
			{"replication/handover.go", "s.Membership.BuildHandOverView(view)", "s.Membership.GetStanding().View"},
		}},
		{"short group asks no nearby member", detectByTest("sim", "TestFewSurvivorsRecoverAfterARevocation/2 survivors"), []edit{
			{"voting/verdict.go", " && len(v.Silent) > quorum.MaxMissing", ""},
		}},
		{"revocation counts departed members", detectByTest("authority", "TestRevokeCountsOnlyActiveAndJoiningMembers"), []edit{
			{"authority/revoke.go", "a.checkRemainingMembers(revocations)", "nil"},
		}},
		{"revoked key stores without a limit", detectByTest("sim", "TestRevokedKeyStoresOnlyItsAllowance"), []edit{
			{"membership/allowance.go", "usedBytes > limit", "false"},
		}},
		{"restart renews the allowance", detectByTest("sim", "TestRestartRenewsNoAllowance"), []edit{
			{"membership/allowance.go", "a.saved = state.AllowanceCharges", "_ = state"},
		}},
		{"member strips its ring prefixes", detectByTest("membership", "TestRecordWithoutItsRingPrefixesIsRejected"), []edit{
			{"membership/merge.go", "err = s.network.CheckRingCount(member.Certificate)", ""},
		}},
	})
}
