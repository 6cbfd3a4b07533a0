package mutation

func init() {
	registerMutations("silent side", []mutation{
		{"evicted members give the silent ones no grants", detectByTest("testing/sim", "TestJoinsAfterEvictionsDoNotSplitTheNetwork"), []edit{
			{"rules/lease/missed.go", "leasedCount + int(m.EvictedCount)", "leasedCount"},
		}},
		{"revoked members give the silent ones no grants", detectByTest("testing/sim", "TestRevocationDuringPartitionEvictsNoLeaseHolder/one revocation"), []edit{
			{"rules/lease/missed.go", "silentCount + int(m.RevokedCount)", "silentCount"},
		}},
		{"any heartbeat resets the missed removals", detectByTest("protocol/membership", "TestGrantorCountsMissedRemovals"), []edit{
			{"protocol/membership/witness.go", "heartbeat.FullDigest == g.directory.table.ComputeFullDigest() && ", ""},
		}},
		{"saved counts outlast a revocation in the network file", detectByTest("protocol/membership", "TestGrantorCountsMissedRemovals"), []edit{
			{"protocol/membership/silentside.go", "saved.RevocationDigest != revocationDigest", "false"},
		}},
		{"two grantors exclude a lease", detectByTest("protocol/membership", "TestThreeGrantorsExcludeALease"), []edit{
			{"protocol/membership/silentside.go", "< quorum.Intersecting", "< quorum.MaxMissing"},
		}},
		{"grantor with another view excludes a lease", detectByTest("protocol/membership", "TestThreeGrantorsExcludeALease"), []edit{
			{"protocol/membership/silentside.go", " || view.ComputeActiveDigest() != request.ActiveDigest", ""},
		}},
		{"revoked evicted member is a hidden grant", detectByTest("protocol/membership", "TestGrantorCountsMissedRemovals"), []edit{
			{"protocol/membership/silentside.go", "identity.StateRevoked && mayHaveBeenActive", "identity.StateRevoked"},
		}},
		{"hidden grants count against a leaseless member", detectByTest("testing/sim", "TestRevocationsAndJoinsDoNotBlockEvictions/revoked lost member"), []edit{
			{"protocol/membership/eviction.go", "surveyed != nil && slices.Contains(", "false && slices.Contains("},
		}},
		{"stale side votes absent", detectByTest("testing/sim", "TestJoinerGivesAStaleSideNoAbsentQuorum"), []edit{
			{"protocol/membership/lease.go", " && round.ExcludesStaleSide()", ""},
		}},
		{"four leased grants exclude a stale side", detectByTest("rules/lease", "TestStaleSideSupportsNobody"), []edit{
			{"rules/lease/rules.go", "MaxUnawareCount+1)", "MaxUnawareCount)"},
		}},
		{"newcomer waits for a leaseless member", detectByTest("testing/sim", "TestNewcomersDoNotWaitForFiveLostMembers/17 members"), []edit{
			{"protocol/membership/activation.go", "len(silent) == maxUnreachedCount+1 &&", "false &&"},
		}},
	})
}
