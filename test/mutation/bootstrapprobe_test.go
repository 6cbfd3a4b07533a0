package mutation

func init() {
	registerMutations("revocation", []mutation{
		{"a node with a lease dials no bootstrap peer", detectByTest("sim", "TestRevokedSideWithLeasesDialsItsBootstrapPeer/newcomer"), []edit{
			{"membership/exchange.go", "s.probeBootstrapPeers()", ""},
		}},
		{"a revoked node keeps its contact to itself", detectByTest("sim", "TestRevokedSideWithLeasesDialsItsBootstrapPeer/evicted founder"), []edit{
			{"membership/handoverview.go", "s.notifyRevokedPeers(members[sourceIndex])", ""},
		}},
		{"a new address waits for the periodic save", detectByTest("membership", "TestNewAddressOfAPeerSurvivesAPowerLoss"), []edit{
			{"membership/merge.go", "!slices.Equal(previous.Addresses, member.Addresses)", "false"},
		}},
		{"an undecided eviction is outvoted", detectByTest("membership", "TestReturnersAssumeEvictionsWithForgottenSigners"), []edit{
			{"lease/holder.go", "!hasLease && h.isDisputeOverdue(round)", "false"},
		}},
	})
}
