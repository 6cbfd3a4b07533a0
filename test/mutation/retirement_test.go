package mutation

func init() {
	const (
		snapshot, plan = "rules/retirement/snapshot.go", "rules/retirement/plan.go"
		table, task    = "protocol/membership/localstate.go", "protocol/membership/retirer.go"
	)
	byModel := detectByTest("rules/retirement", "TestEveryRetirementHistory")
	byGroupLoss := detectByTest("testing/sim", "TestLossOfAWholeGroupDoesNotHideRetiredHolders")
	byMembership := func(name string) detector { return detectByTest("protocol/membership", name) }
	registerMutations("retirement", []mutation{
		{"a marker needs no comparison", byModel, []edit{{snapshot, " && isCompared && ", " && "}}},
		{"an omitted holder does not prevent coverage", byModel, []edit{{snapshot, " && !slices.ContainsFunc(holders, l.Omits)", ""}}},
		{"one omission retires", byModel, []edit{{snapshot, "tenure.Incarnation >= s.Previous.Floor", "tenure.Incarnation >= s.Floor"}}},
		{"the previous listing keeps nobody", byModel, []edit{
			{snapshot, "_, isListed := findEntry(s.entries, tenure)", "listed, isListed := findEntry(s.entries, tenure)\n\tisListed = isListed && listed&flagMask != flagPreviouslyPresent"},
		}},
		{"a late tombstone is retired", byModel, []edit{{plan, "flags[hashTenure(tombstone.Tenure)] = 0", ""}}},
		{"an omitted tenure is confirmed", byMembership("TestOmittedTenureIsNotConfirmed"), []edit{
			{"protocol/membership/pushhandler.go", "!h.publisher.GetLocalState().GetSnapshot().Omits(", "true || !h.publisher.GetLocalState().GetSnapshot().Omits("},
		}},
		{"an earlier comparison counts", byMembership("TestMarkerNeedsAComparisonAfterTheSnapshot"), []edit{
			{"protocol/membership/publish.go", " || view.GetSnapshot().Marker != b.publisher.GetLocalState().GetSnapshot().Marker", ""},
		}},
		{"former holders do not prevent coverage", byMembership("TestOmittedHolderPreventsCoverage"), []edit{
			{table, "if holder.Keys.Overlaps(cell) {", "if false {"},
		}},
		{"no report names the marker", byGroupLoss, []edit{{"protocol/membership/memberview/view.go", "v.addMarker(nearby.Evicted)", "nearby.Evicted[:]"}}},
		{"the marker is not saved", byMembership("TestRetiredMemberStaysForgotten"), []edit{
			{"protocol/membership/persist.go", "Retirement: p.directory.table.Retirement.Mark,", ""},
		}},
		{"a retired record is accepted", byMembership("TestRetiredMemberStaysForgotten"), []edit{
			{"protocol/membership/memberview/retirement.go", "(known == nil || !known.IsPresent()) && ", "false && "},
		}},
		{"an omission removes a present member", byMembership("TestOmissionRemovesNoPresentMember"), []edit{
			{task, "if tally.IsConfirmed() {", "if tally.IsConfirmed() || true {"},
		}},
		{"a retired member stays active without a lease", byMembership("TestRetiredMemberReturnsThroughJoining"), []edit{
			{task, "if !r.publisher.hasLease() {\n\t\treturn true", "if false {\n\t\treturn true"},
		}},
		{"a tombstone blocks a return below the floor", byMembership("TestEvictedMemberWithAnEmptyDiskReturnsAfterTwoSnapshots"), []edit{
			{"protocol/membership/membertable/replies.go", " || !known.IsPresent() && known.Incarnation < tenure.Incarnation", ""},
		}},
		{"a newcomer vouches for a retired tenure", byMembership("TestNewcomerAndEmptyDiskDropRetiredFounders"), []edit{
			{task, "r.publisher.changeLedger((*voting.Ledger).DoubtEarlierTenures)", "_ = voting.DiskIntact"},
		}},
		{"a signer that replaced a retired member is a witness", detectByTest("testing/sim", "TestRetirementDuringPartitionDoesNotSplitTheNetwork"), []edit{
			{"protocol/membership/witness.go", "!g.directory.table.Retirement.Mark.Marker.IsMarker() && ", ""},
		}},
		{"a signer without the snapshot is a witness", byMembership("TestSignerWithoutTheSnapshotIsNoWitness"), []edit{
			{"protocol/membership/witness.go", " && reply.StatementDigest == g.features.GetSet().GetDigest()", ""},
		}},
		{"a signer without the tombstones is a witness", byMembership("TestSignerWithoutTheTombstonesIsNoWitness"), []edit{
			{"protocol/membership/witness.go", "reply.TombstoneDigest == g.directory.table.GetTombstoneDigest() && ", ""},
		}},
		{"a missed revocation displaces no witness", byMembership("TestOnlyASignerWithoutAMissedRevocationCountsEvictions"), []edit{
			{"protocol/membership/witness.go", "if missed.RevokedCount == 0 {", "if true {"},
		}},
		{"the only silent member needs no witnesses", detectByTest("testing/sim", "TestOnlySilentMemberIsNotEvictedWithALease"), []edit{
			{"protocol/membership/eviction.go", "if !tally.IsQuorum() {", "if !tally.IsQuorum() && len(c.listOtherUnaware(view, subject)) > 0 {"},
		}},
		{"a ping confirms the view", byMembership("TestMemberWithAnotherViewIsUnaware"), []edit{
			{"protocol/membership/eviction.go", "wire.Encode(wire.MethodExcludeLeases, &wire.ExcludeLeases{ActiveDigest: view.ComputeActiveDigest()})", "wire.MethodPing.NewRequest()"},
		}},
		{"another view confirms the view", byMembership("TestMemberWithAnotherViewIsUnaware"), []edit{
			{"protocol/membership/eviction.go", "if reply.GetStatus() == wire.StatusOK {", "if reply.GetStatus() != wire.StatusNoReply {"},
		}},
		{"no missed eviction is on the panel", detectByTest("testing/sim", "TestEvictionsDuringPartitionDoNotSplitTheNetwork"), []edit{
			{"protocol/membership/witness.go", "if slices.Contains(missed, position) {", "if slices.Contains(missed[:0], position) {"},
		}},
		{"evictions before a restart are on no panel", byMembership("TestOnlyMissedEvictionsOnThePanelCount"), []edit{
			{"protocol/membership/witness.go", "\t\treturn missedCount\n", "return 0\n"},
		}},
		{"missed evictions displace no witness", detectByTest("testing/sim", "TestEvictionsDuringPartitionDoNotSplitTheNetwork"), []edit{
			{"rules/lease/replacement.go", "t.otherCount-selectHonestBound(t.missedCounts)", "t.otherCount"},
		}},
		{"two signers decide the missed evictions", detectByTest("rules/lease", "TestEachMissedEvictionDisplacesOneWitness"), []edit{
			{"rules/lease/replacement.go", "len(t.missedCounts) < quorum.Intersecting", "len(t.missedCounts) < quorum.Intersecting-1"},
		}},
		{"only signers with a heartbeat are witnesses", detectByTest("testing/sim", "TestNewcomersEvictALostMemberInAnAgedNetwork"), []edit{
			{"protocol/membership/eviction.go", "max(tally.WitnessCount, replacements.CountWitnesses())", "max(tally.WitnessCount, 0)"},
		}},
		{"a return ignores the floor", byMembership("TestOmissionRemovesNoPresentMember"), []edit{
			{"protocol/membership/self.go", "max(next.Incarnation, w.directory.table.Retirement.Mark.Floor)", "min(next.Incarnation, 2*identity.EraLength-1)"},
		}},
		{"an accepted loss applies to all keys", byMembership("TestAcceptedLossAppliesToItsKeysAndMarker"), []edit{
			{"protocol/membership/membertable/retirement.go", "t.Retirement.LostKeys.Covers(keys)", "len(t.Retirement.LostKeys) > 0"},
		}},
		{"an accepted loss outlasts its marker", byMembership("TestAcceptedLossAppliesToItsKeysAndMarker"), []edit{
			{"rules/retirement/statements.go", " || accepted.Marker != marker", ""},
		}},
		{"retired members become unanswered", byMembership("TestMemberThatAnsweredARecoveryStaysAnsweredOnceRetired"), []edit{
			{"protocol/membership/directory.go", "d.recovery.Finish()", ""},
		}},
		{"a snapshot needs fewer checkpoints", detectByTest("testing/sim", "TestSnapshotWaitsForCheckpoints"), []edit{
			{"server/snapshotter/coverage.go", "coveringCount < quorum.Intersecting", "coveringCount < quorum.Intersecting-1"},
		}},
		{"a release's archive is not loaded", byMembership("TestArchiveOfAReleaseMovesIntoTheTable"), []edit{
			{"protocol/membership/persist.go", "p.loadMembers(saved.Archived)", ""},
		}},
	})
}
