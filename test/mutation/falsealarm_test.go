package mutation

func init() {
	registerMutations("false alarm", []mutation{
		{"the network file has former holders", detectByTest("testing/sim", "TestEmptiedMemberNamesNoDistantFounder"), []edit{
			{"protocol/membership/ledger.go", "== lifecycle.TableEstablished", "<= lifecycle.TableEstablished"},
		}},
		{"a lost return keeps the basis", detectByTest("testing/sim", "TestRestoredReturnerRevivesNoOldLoss"), []edit{
			{"protocol/membership/merge.go", "m.leases.holder.NoteAdoptedRecord(previous, member)", ""},
		}},
		{"a lost raise drops the basis", detectByTest("rules/lease", "TestOnlyALostReturnDropsTheBasis"), []edit{
			{"rules/lease/holder.go", "&& !isOnlyRaised", "&& (!isOnlyRaised || true)"},
		}},
		{"an uncovered range stops retirement", detectByTest("testing/sim", "TestUncoveredRangeOnlyDelaysRetirement"), []edit{
			{"rules/retirement/plan.go", "|| b.IsOverdue() &&", "|| false &&"},
		}},
		{"a leave ignores a saved vote", detectByTest("protocol/membership", "TestLeaveCountsASavedVote"), []edit{
			{"protocol/membership/exit.go", "v.hasFullGroupsWithout(v.position)", "v.publisher.GetLocalState().Ring.HasFullGroups(append(v.exits.ListSubjects(), v.position)...)"},
		}},
		{"a repeated vote ignores the size of the groups", detectByTest("protocol/membership", "TestRepeatedVoteKeepsGroupsFull"), []edit{
			{"protocol/membership/evictionvote.go", "|| !v.keepsGroupsFull(known.Member)", "|| !hasVoted && !v.keepsGroupsFull(known.Member)"},
		}},
	})
}
