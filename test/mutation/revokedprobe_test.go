package mutation

func init() {
	registerMutations("revoked probe", []mutation{
		{"nobody dials a revoked member", detectByTest("sim", "TestHandOverFollowsMembershipChanges/full turnover"), []edit{
			{"membership/exchange.go", "s.probeRevoked()", ""},
		}},
		{"newcomers lack the addresses of revoked members", detectByTest("sim", "TestHandOverFollowsMembershipChanges/full turnover"), []edit{
			{"membership/revokedprobe.go", "s.fetchRevokedRecords()", ""},
		}},
		{"redundant records use the allowance up", detectByTest("sim", "TestAllowanceGoesToLastCopiesFirst"), []edit{
			{"replication/handover.go", "s.handOverLastCopies(view, progress) && ", ""},
		}},
		{"tied dispute is never superseded", detectByTest("sim", "TestTiedEvictionDisputeIsResolved"), []edit{
			{"lease/holder.go", " || !hasLease && h.isDisputeOverdue(round)", ""},
		}},
		{"leave starts from an outdated record", detectByTest("sim", "TestLeaveIsRefusedUntilTheNodeKnowsItsRecord"), []edit{
			{"membership/standing.go", "return s.LeasedAt != 0", "return true"},
		}},
	})
}
