package mutation

func init() {
	registerMutations("panel", []mutation{
		{"lease on 5 leased grants", detectByTest("sim", "TestLeaseNeedsPanelQuorum/5 leased grants"), []edit{
			{"lease/rules.go", "t.GrantCount >= over", "t.GrantCount+1 >= over"},
		}},
		{"lease on 10 unleased grants", detectByTest("sim", "TestLeaseNeedsPanelQuorum/10 unleased grants"), []edit{
			{"lease/rules.go", "t.GrantCount >= quorum", "t.GrantCount+1 >= quorum"},
		}},
		{"grantor without a lease counts as leased", detectByTest("sim", "TestLeaseNeedsPanelQuorum/10 unleased grants"), []edit{
			{"membership/lease.go", "IsLeased: reply.Leased", "IsLeased: true"},
		}},
		{"grant from outside the panel counts", detectByTest("sim", "TestLeaseNeedsPanelQuorum/5 leased grants"), []edit{
			{"membership/heartbeat.go", "if slices.Contains(panel, message.Peer) {", "if true {"},
		}},
		{"lease starts at the last grant", detectByTest("sim", "TestLeaseStartsWhenHeartbeatsAreSent"), []edit{
			{"membership/lease.go", "round.SentAt.Add(", "s.runtime.Now().Add("},
		}},
		{"eviction vote despite a recent heartbeat", detectByTest("sim", "TestEvictionVotePreconditions/silence for the departure timeout"), []edit{
			{"membership/eviction.go", "MeasureSilence(known.lastHeardAt,", "MeasureSilence(0,"},
		}},
		{"eviction vote without a lease", detectByTest("sim", "TestEvictionVotePreconditions/signer has a lease"), []edit{
			{"membership/eviction.go", "HasLease: standing.HasLease(now)", "HasLease: true"},
		}},
		{"eviction vote from outside the panel", detectByTest("sim", "TestEvictionVotePreconditions/signer is on the panel"), []edit{
			{"membership/eviction.go", "standing.isOnPanel(request.Position)", "true"},
		}},
		{"grant after an eviction vote", detectByTest("sim", "TestEvictionSignerGrantsNoLease"), []edit{
			{"membership/lease.go", "!reply.EvictionSigned && ", ""},
		}},
		{"eviction vote is not saved", detectByTest("sim", "TestEvictionSignerGrantsNoLease"), []edit{
			{"membership/eviction.go", "s.state.saveVotes()", "error(nil)"},
		}},
		{"eviction on 10 votes", detectByTest("sim", "TestEvictionNeedsTwoThirdsOfPanel/10 signers"), []edit{
			{"membership/eviction.go", "isPanelQuorum(len(votes),", "isPanelQuorum(len(votes)+1,"},
			{"membership/eviction.go", "if !tally.IsQuorum() {", "if false {"},
			{"membership/eviction.go", "if !s.excludesHiddenGrants(view, subject, tally, &hidden) {", "if false {"},
		}},
		{"eviction without witnesses", detectByTest("sim", "TestEvictionsDuringPartitionDoNotSplitTheNetwork"), []edit{
			{"membership/eviction.go", "AddVote(vote.IsWitness,", "AddVote(true,"},
		}},
		{"no verification of a received eviction", detectByTest("membership", "TestEvictionWithoutQuorumIsRejected"), []edit{
			{"membership/eviction.go", "if isEvictionQuorum(voteCount, size) {", "if true {"},
		}},
	})
}
