package mutation

func init() {
	registerMutations("panel", []mutation{
		{"lease on 5 leased grants", detectByTest("sim", "TestLeaseNeedsPanelQuorum/5 leased grants"), []edit{
			{"membership/lease.go", "t.leasedGrantCount >= ", "t.leasedGrantCount+1 >= "},
		}},
		{"lease on 10 unleased grants", detectByTest("sim", "TestLeaseNeedsPanelQuorum/10 unleased grants"), []edit{
			{"membership/lease.go", "t.grantCount >= ", "t.grantCount+1 >= "},
		}},
		{"grantor without a lease counts as leased", detectByTest("sim", "TestLeaseNeedsPanelQuorum/10 unleased grants"), []edit{
			{"membership/lease.go", "if reply.Leased {", "if true {"},
		}},
		{"grant from outside the panel counts", detectByTest("sim", "TestLeaseNeedsPanelQuorum/5 leased grants"), []edit{
			{"membership/lease.go", "if !slices.Contains(panel, message.Peer) {", "if false {"},
		}},
		{"lease starts at the last grant", detectByTest("sim", "TestLeaseStartsWhenHeartbeatsAreSent"), []edit{
			{"membership/lease.go", "s.extendLease(sentAt)", "s.extendLease(s.runtime.Now())"},
		}},
		{"eviction vote despite a recent heartbeat", detectByTest("sim", "TestEvictionVotePreconditions/silence for the departure timeout"), []edit{
			{"membership/eviction.go", "max(known.lastHeardAt, s.reachingSince)", "s.reachingSince"},
		}},
		{"eviction vote without a lease", detectByTest("sim", "TestEvictionVotePreconditions/signer has a lease"), []edit{
			{"membership/eviction.go", "case !s.GetStanding().HasLease(now):", "case false:"},
		}},
		{"eviction vote from outside the panel", detectByTest("sim", "TestEvictionVotePreconditions/signer is on the panel"), []edit{
			{"membership/eviction.go", "!s.GetStanding().isOnPanel(request.Position)", "false"},
		}},
		{"grant after an eviction vote", detectByTest("sim", "TestEvictionSignerGrantsNoLease"), []edit{
			{"membership/lease.go", "!reply.EvictionSigned && ", ""},
		}},
		{"eviction vote is not saved", detectByTest("sim", "TestEvictionSignerGrantsNoLease"), []edit{
			{"membership/eviction.go", "s.saveVotes()", "error(nil)"},
		}},
		{"eviction on 10 votes", detectByTest("sim", "TestEvictionNeedsTwoThirdsOfPanel/10 signers"), []edit{
			{"membership/eviction.go", "isPanelQuorum(len(evicted.Evictions),", "isPanelQuorum(len(evicted.Evictions)+1,"},
		}},
		{"eviction without witnesses", detectByTest("sim", "TestEvictionsDuringPartitionDoNotSplitTheNetwork"), []edit{
			{"membership/eviction.go", "if vote.IsWitness {", "if true {"},
		}},
		{"no verification of a received eviction", detectByTest("membership", "TestEvictionWithoutQuorumIsRejected"), []edit{
			{"membership/eviction.go", "if isEvictionQuorum(voteCount, size) {", "if true {"},
		}},
	})
}
