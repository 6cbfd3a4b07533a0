package mutation

func init() {
	registerMutations("panel", []mutation{
		{"lease on 5 leased grants", detectByTest("testing/sim", "TestLeaseNeedsPanelQuorum/5 leased grants"), []edit{
			{"rules/lease/rules.go", "t.GrantCount >= over", "t.GrantCount+1 >= over"},
		}},
		{"lease on 10 unleased grants", detectByTest("testing/sim", "TestLeaseNeedsPanelQuorum/10 unleased grants"), []edit{
			{"rules/lease/rules.go", "t.GrantCount >= quorum", "t.GrantCount+1 >= quorum"},
		}},
		{"grantor without a lease counts as leased", detectByTest("testing/sim", "TestLeaseNeedsPanelQuorum/10 unleased grants"), []edit{
			{"protocol/membership/lease.go", "IsLeased: reply.Leased", "IsLeased: true"},
		}},
		{"grant from outside the panel counts", detectByTest("testing/sim", "TestLeaseNeedsPanelQuorum/5 leased grants"), []edit{
			{"protocol/membership/heartbeat.go", "if slices.Contains(panel, message.Peer) {", "if true {"},
		}},
		{"lease starts at the last grant", detectByTest("testing/sim", "TestLeaseStartsWhenHeartbeatsAreSent"), []edit{
			{"protocol/membership/lease.go", ", round.SentAt.Add(", ", l.runtime.Now().Add("},
		}},
		{"eviction vote despite a recent heartbeat", detectByTest("testing/sim", "TestEvictionVotePreconditions/silence for the departure timeout"), []edit{
			{"protocol/membership/lease.go", "MeasureSilence(known.LastHeardAt,", "MeasureSilence(0,"},
		}},
		{"eviction vote without a lease", detectByTest("testing/sim", "TestEvictionVotePreconditions/signer has a lease"), []edit{
			{"protocol/membership/evictionvote.go", "HasLease: localState.HasLease(now)", "HasLease: true"},
		}},
		{"eviction vote from outside the panel", detectByTest("testing/sim", "TestEvictionVotePreconditions/signer is on the panel"), []edit{
			{"protocol/membership/evictionvote.go", "localState.IsOnPanel(request.Position)", "true"},
		}},
		{"grant after an eviction vote", detectByTest("testing/sim", "TestEvictionSignerGrantsNoLease"), []edit{
			{"protocol/membership/grantor.go", "!reply.EvictionSigned && ", ""},
		}},
		{"eviction vote is not saved", detectByTest("testing/sim", "TestEvictionSignerGrantsNoLease"), []edit{
			{"protocol/membership/evictionvote.go", "v.state.SaveVotes()", "error(nil)"},
		}},
		{"eviction on 10 votes", detectByTest("testing/sim", "TestEvictionNeedsTwoThirdsOfPanel/10 signers"), []edit{
			{"protocol/membership/eviction.go", "IsPanelQuorum(len(votes),", "IsPanelQuorum(len(votes)+1,"},
			{"protocol/membership/eviction.go", "if !tally.IsQuorum() {", "if false {"},
			{"protocol/membership/eviction.go", "if !c.excludesHiddenGrants(view, subject, tally, &hidden) {", "if false {"},
		}},
		{"eviction without witnesses", detectByTest("testing/sim", "TestEvictionsDuringPartitionDoNotSplitTheNetwork"), []edit{
			{"protocol/membership/eviction.go", "AddVote(vote.IsWitness,", "AddVote(true,"},
		}},
		{"no verification of a received eviction", detectByTest("protocol/membership", "TestEvictionWithoutQuorumIsRejected"), []edit{
			{"protocol/membership/dispute.go", "if memberview.IsEvictionQuorum(voteCount, size) {", "if true || memberview.IsEvictionQuorum(voteCount, size) {"},
		}},
	})
}
