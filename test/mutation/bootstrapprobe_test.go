package mutation

func init() {
	registerMutations("revocation", []mutation{
		{"a node with a lease dials no bootstrap peer", detectByTest("testing/sim", "TestRevokedSideWithLeasesDialsItsBootstrapPeer/newcomer"), []edit{
			{"protocol/membership/probe/prober.go", "p.probeBootstrapPeers()", ""},
		}},
		{"a revoked node keeps its contact to itself", detectByTest("testing/sim", "TestRevokedSideWithLeasesDialsItsBootstrapPeer/evicted founder"), []edit{
			{"protocol/membership/revoked/handover.go", "r.notifyRevokedPeers(members[sourceIndex])", ""},
		}},
		{"a new address waits for the periodic save", detectByTest("protocol/membership", "TestNewAddressOfAPeerSurvivesAPowerLoss"), []edit{
			{"protocol/membership/merge.go", "!slices.Equal(previous.Addresses, member.Addresses)", "false"},
		}},
		{"an undecided eviction is outvoted", detectByTest("protocol/membership", "TestReturnersAssumeEvictionsWithForgottenSigners"), []edit{
			{"rules/lease/holder.go", "!hasLease && h.isDisputeOverdue(round)", "false"},
		}},
	})
}
