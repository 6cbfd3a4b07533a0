package mutation

func init() {
	const rules = "rules/revocation/revocation.go"
	registerMutations("pendingrevocation", []mutation{
		{"revocation declares the disk lost", detectByTest("testing/sim", "TestRecordOfARevokedSideIsUnavailableUntilTheHandOver"), []edit{
			{"core/identity/revocation.go", "return m.State == StateRevoked && !m.Get", "return false && !m.Get"},
		}},
		{"absent vote beside 3 revoked members", detectByTest("testing/sim", "TestStolenKeysNeverCountAsHandedOver/at once"), []edit{
			{"protocol/replica/read.go", " && localState.Revocations.FindHolders(request.Key).AllowsAbsentVote()", ""},
		}},
		{"write misses an unaware absent quorum", detectByTest("testing/sim", "TestUnawareSideDeniesNoSavedRecord/3 revoked"), []edit{
			{rules, "count := quorum.Absent - 1", "count := quorum.Absent"},
		}},
		{"newcomers displace the rest of an unaware side", detectByTest("testing/sim", "TestUnawareSideDeniesNoSavedRecord/newcomers"), []edit{
			{rules, "return count == 0 ||", "return true ||"},
		}},
		{"evicted founders bound the revoked holders", detectByTest("testing/sim", "TestRecordOfARevokedMajorityIsUnavailableInAnyGroup"), []edit{
			{rules, "x.hasFounderMajority && ", ""},
		}},
		{"newcomers bound the revoked holders", detectByTest("rules/revocation", "TestHoldersIncludeTheRevokedMembersOfTheOldGroup"), []edit{
			{rules, " && isPermanentFounder(nearby[nearerCount].Summarize())", ""},
		}},
		{"hidden newcomers displace revoked holders", detectByTest("testing/sim", "TestGrowthDoesNotOutlastPendingRevocations/5 revoked"), []edit{
			{rules, " && !member.IsHiddenFromRevoked", ""},
		}},
		{"silent members are no part of an unaware quorum", detectByTest("testing/sim", "TestGrowthDoesNotOutlastPendingRevocations/3 revoked and 2 silent"), []edit{
			{"rules/revocation/oldgroup.go", "len(g.Holders)+silentCount", "len(g.Holders)"},
		}},
		{"any revocation hides a newcomer", detectByTest("testing/sim", "TestGrowthOutlastsFourPendingRevocations"), []edit{
			{"rules/revocation/oldgroup.go", ">= min(quorum.Write, quorum.Absent)", "> 0"},
		}},
		{"an evicted minority bounds the revoked holders", detectByTest("rules/revocation", "TestRevokedMajorityHoldsEveryKey"), []edit{
			{rules, "x.hasActiveMajority && ", ""},
		}},
		{"comparison disregards a revoked disk", detectByTest("testing/sim", "TestOneRevokedMemberWithTheLastCopyKeepsItUnavailable"), []edit{
			{"protocol/membership/directory.go", " && !known.Member.IsPendingRevocation()", ""},
		}},
		{"stolen key has an allowance", detectByTest("testing/sim", "TestStolenKeyStoresNoRecord"), []edit{
			{"protocol/replication/handover/receive.go", "s.Membership.IsKeyStolen(senderKey)", "false"},
		}},
		{"stolen key signs its hand-over", detectByTest("core/identity", "TestInvalidAcknowledgementsAreRejected"), []edit{
			{"core/identity/revocation.go", " || kind != RevocationPlain", ""},
		}},
	})
}
