package mutation

func init() {
	registerMutations("revoked probe", []mutation{
		{"nobody dials a revoked member", detectByTest("testing/sim", "TestHandOverFollowsMembershipChanges/full turnover"), []edit{
			{"protocol/membership/probe/prober.go", "p.probeRevoked()", ""},
		}},
		{"newcomers lack the addresses of revoked members", detectByTest("testing/sim", "TestHandOverFollowsMembershipChanges/full turnover"), []edit{
			{"protocol/membership/probe/revoked.go", "p.fetchRevokedRecords()", ""},
		}},
		{"redundant records use the allowance up", detectByTest("testing/sim", "TestAllowanceGoesToLastCopiesFirst"), []edit{
			{"protocol/replication/handover/handover.go", "s.handOverLastCopies(view, progress) && ", ""},
		}},
		{"tied dispute is never superseded", detectByTest("testing/sim", "TestTiedEvictionDisputeIsResolved"), []edit{
			{"rules/lease/holder.go", " || !hasLease && h.isDisputeOverdue(round)", ""},
		}},
		{"leave starts from an outdated record", detectByTest("testing/sim", "TestLeaveIsRefusedUntilTheNodeKnowsItsRecord"), []edit{
			{"protocol/membership/localstate.go", "return s.LeasedAt != 0", "return true"},
		}},
	})
}
