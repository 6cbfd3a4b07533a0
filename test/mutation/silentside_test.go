package mutation

func init() {
	registerMutations("silent side", []mutation{
		{"evicted members give the silent ones no grants", detectByTest("sim", "TestJoinsAfterEvictionsDoNotSplitTheNetwork"), []edit{
			{"lease/missed.go", "leasedCount + int(m.EvictedCount)", "leasedCount"},
		}},
		{"revoked members give the silent ones no grants", detectByTest("sim", "TestRevocationDuringPartitionEvictsNoLeaseHolder/one revocation"), []edit{
			{"lease/missed.go", "silentCount + int(m.RevokedCount)", "silentCount"},
		}},
		{"any heartbeat resets the missed removals", detectByTest("membership", "TestGrantorCountsMissedRemovals"), []edit{
			{"membership/witness.go", "heartbeat.FullDigest == s.table.computeFullDigest() && ", ""},
		}},
		{"saved counts outlast a revocation in the network file", detectByTest("membership", "TestGrantorCountsMissedRemovals"), []edit{
			{"membership/silentside.go", "saved.RevocationDigest != revocationDigest", "false"},
		}},
		{"two grantors exclude a lease", detectByTest("membership", "TestThreeGrantorsExcludeALease"), []edit{
			{"membership/silentside.go", "< quorum.Intersecting", "< quorum.MaxMissing"},
		}},
		{"grantor with another view excludes a lease", detectByTest("membership", "TestThreeGrantorsExcludeALease"), []edit{
			{"membership/silentside.go", " || view.computeActiveDigest() != request.ActiveDigest", ""},
		}},
		{"revoked evicted member is a hidden grant", detectByTest("membership", "TestGrantorCountsMissedRemovals"), []edit{
			{"membership/silentside.go", "identity.StateRevoked && mayHaveBeenActive", "identity.StateRevoked"},
		}},
		{"hidden grants count against a leaseless member", detectByTest("sim", "TestRevocationsAndJoinsDoNotBlockEvictions/revoked lost member"), []edit{
			{"membership/eviction.go", "surveyed != nil && slices.Contains(", "false && slices.Contains("},
		}},
		{"stale side votes absent", detectByTest("sim", "TestJoinerGivesAStaleSideNoAbsentQuorum"), []edit{
			{"membership/lease.go", " && round.ExcludesStaleSide()", ""},
		}},
		{"four leased grants exclude a stale side", detectByTest("lease", "TestStaleSideSupportsNobody"), []edit{
			{"lease/rules.go", "MaxUnawareCount+1)", "MaxUnawareCount)"},
		}},
		{"newcomer waits for a leaseless member", detectByTest("sim", "TestNewcomersDoNotWaitForFiveLostMembers/17 members"), []edit{
			{"membership/activation.go", "len(silent) == maxUnreachedCount+1 &&", "false &&"},
		}},
	})
}
