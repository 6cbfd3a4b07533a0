package mutation

func init() {
	registerMutations("revocation", []mutation{
		{"revocation in the network file is no departure", detectByTest("protocol/membership", "TestRevocationInTheNetworkFileAddsAFormerHolder"), []edit{
			{"protocol/membership/persist.go", "p.directory.tableState != lifecycle.TableEstablished || position", "true || position"},
		}},
		{"revoked member counts as unleased", detectByTest("testing/sim", "TestRevocationDuringPartitionEvictsNoLeaseHolder/one revocation"), []edit{
			{"protocol/membership/merge.go", "m.grants.revocations.AddMember(member, previous)", ""},
		}},
		{"newcomers hide the silent members", detectByTest("rules/lease", "TestNoLeaseSurvivesAnEvictionAfterRevocationsAndJoins"), []edit{
			{"rules/lease/hidden.go", "max(t.SilentCount, ", "max(0, "},
		}},
		{"newcomer counts as known to the subject", detectByTest("testing/sim", "TestNewcomersHideNoRevokedGrantor"), []edit{
			{"protocol/membership/witness.go", "g.directory.getSelf().GetRelativeIncarnation() > 0 || g.directory.getSelf().GetStateSequence() > 0", "false"},
		}},
		{"newcomers hide the revoked members", detectByTest("testing/sim", "TestNewcomersHideNoRevokedGrantor"), []edit{
			{"protocol/membership/eviction.go", "int(vote.UnacknowledgedCount)", "int(vote.RevokedCount)"},
		}},
		{"five members may be unaware of a newcomer", detectByTest("testing/sim", "TestJoinsAfterEvictionsDoNotSplitTheNetwork"), []edit{
			{"rules/lease/rules.go", "quorum.Absent-1)", "quorum.Absent-1) + 1"},
		}},
		{"newcomers hide grants without a revocation", detectByTest("rules/lease", "TestEvictionsThatHiddenGrantsAllow"), []edit{
			{"rules/lease/hidden.go", "revokedCount == 0 || ", ""},
		}},
		{"newcomer activates although it cannot be confirmed", detectByTest("protocol/membership", "TestNewcomerOfASmallNetworkWaitsForFivePossibleLeaseHolders"), []edit{
			{"protocol/membership/activation.go", "(round.reachSurveyed(surveyed) ||", "(true ||"},
		}},
		{"unseen revoked newcomer displaces nobody", detectByTest("protocol/membership", "TestUnseenRevokedNewcomerEndsCompleteness"), []edit{
			{"protocol/membership/publish.go", " || member.State == identity.StateRevoked) &&", ") &&"},
		}},
		{"revoked key keeps a lease at another position", detectByTest("protocol/membership", "TestRevocationExcludesEveryPositionOfAKey"), []edit{
			{"protocol/membership/grantor.go", " && !g.directory.table.IsKeyRevoked(senderKey)", ""},
		}},
		{"revoked key returns at another position", detectByTest("protocol/membership", "TestRevocationExcludesEveryPositionOfAKey"), []edit{
			{"protocol/membership/merge.go", "m.checkReturn(&member, known)", "nil"},
		}},
		{"unseen leavers displace only one by one", detectByTest("protocol/membership", "TestUnseenLeaversDisplaceTogether"), []edit{
			{"protocol/membership/memberview/change.go", "withLeavers = departure.UnseenRing", ""},
		}},
		{"fixed position adds a ring", detectByTest("cli/authority", "TestFixedPositionAddsNoRing"), []edit{
			{"core/placement/layout.go", "newcomer.RingCount-1,", "newcomer.RingCount,"},
		}},
		{"restart forgets the acknowledged revocations", detectByTest("protocol/membership", "TestRevocationCountsUntilTheSubjectHasIt"), []edit{
			{"protocol/membership/grantor.go", "g.revocations.Restore(saved.Acknowledgements)", ""},
		}},
		{"newcomer always displaces a member", detectByTest("rules/lease", "TestEvictionsThatHiddenGrantsAllow"), []edit{
			{"rules/lease/hidden.go", "votes.PanelSize-t.newcomerCount", "votes.PanelSize"},
		}},
		{"two signers deny a revocation", detectByTest("rules/lease", "TestNoLeaseSurvivesAnEvictionAfterRevocationsAndJoins"), []edit{
			{"rules/lease/hidden.go", "min(quorum.MaxMissing, ", "min(1, "},
		}},
		{"any heartbeat acknowledges a revocation", detectByTest("protocol/membership", "TestRevocationCountsUntilTheSubjectHasIt"), []edit{
			{"protocol/membership/revoked/log.go", "digest != l.digest || ", ""},
		}},
		{"revoked member keeps its records", detectByTest("testing/sim", "TestRevokedSideHandsItsRecordsOver"), []edit{
			{"protocol/replication/service.go", "s.HandOver.RunHandOver, ", ""},
		}},
		{"hand-over trusts the evictions of revoked members", detectByTest("testing/sim", "TestRevokedSideHandsItsRecordsOver/revoked majority that evicts"), []edit{
			{"protocol/replication/handover/handover.go", "s.Membership.BuildHandOverView(previous)", "s.Membership.GetLocalState().View"},
		}},
		{"short group asks no nearby member", detectByTest("testing/sim", "TestFewSurvivorsRecoverAfterARevocation/2 survivors"), []edit{
			{"rules/voting/verdict.go", " && len(v.Silent) > quorum.MaxMissing", ""},
		}},
		{"revocation counts departed members", detectByTest("cli/authority", "TestRevokeCountsOnlyActiveAndJoiningMembers"), []edit{
			{"cli/authority/revoke.go", "a.checkRemainingMembers(revocations)", "nil"},
		}},
		{"revoked key stores without a limit", detectByTest("testing/sim", "TestRevokedKeyStoresOnlyItsAllowance"), []edit{
			{"protocol/membership/revoked/allowance.go", "usedBytes > limit", "false"},
		}},
		{"restart renews the allowance", detectByTest("testing/sim", "TestRestartRenewsNoAllowance"), []edit{
			{"protocol/membership/revoked/allowance.go", "a.saved = state.AllowanceCharges", "_ = state"},
		}},
		{"member strips its ring prefixes", detectByTest("protocol/membership", "TestRecordWithoutItsRingPrefixesIsRejected"), []edit{
			{"protocol/membership/merge.go", "err = m.network.CheckRingCount(member.Certificate)", ""},
		}},
	})
}
