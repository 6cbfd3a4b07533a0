package mutation

// detectByNotarizedLog omits the runs of the Python verifier, which no mutation changes, and which take nearly all of the test's time.
func detectByNotarizedLog() detector {
	byAudit := detectByTest("storage/prunelog", "TestVerifyNotarizedLog")
	byAudit.flags = []string{"-test.skip", "//^second_verifier$"}
	return byAudit
}

func init() {
	const groups, parse, withheld = "storage/networklog/groups.go", "storage/networklog/parse.go", "storage/prunelog/withheld.go"
	byAudit := detectByNotarizedLog()
	byRecorder := detectByTest("server/notary", "TestNotaryAcceptsOnlyGenuineRecentHeads")
	registerMutations("notaries", []mutation{
		{"stale checkpoint is verified", byAudit, []edit{{groups, "l.checkpoints[oldestIndex+1].Time < earliestTime", "false"}}},
		{"an old view is verified", byAudit, []edit{{groups, "max(newestTime, earliestTime)", "newestTime"}}},
		{"departed member is verified", byAudit, []edit{{groups, "!l.members[position].mayCount(proved)", "false"}}},
		{"one fresh proof dates the others", byAudit, []edit{{groups, "oldestIndex, earliestTime := slices.Min(cited)", "oldestIndex, earliestTime := slices.Max(cited)"}}},
		{"takeover counts at once", byAudit, []edit{{groups, "step.time <= during.start &&", ""}}},
		{"takeover counts for all keys", byAudit, []edit{{groups, "&& step.overlaps(keys)", ""}}},
		{"takeover outlasts a leave", byAudit, []edit{{groups, "&& changes[1].state == StateActive", ""}}},
		{"takeover outlasts a missed step back", detectByTest("server/notary", "TestTakeoversContinueOnlyWithoutAGap"), []edit{
			{"server/notary/openlog.go", "next.GetStateSequence()-previous.GetStateSequence() >= 3 ||", ""},
		}},
		{"distant keys are judged by their ends", detectByTest("storage/networklog", "TestEndsOfABatchDecideAsAllItsKeysDo"), []edit{
			{groups, "isWithinHalfRing(span, l.ring.GetRingCount()) &&", ""},
		}},
		{"recent head expires", byAudit, []edit{{withheld, "state.isRecent(notary, head.date) {", "state.isRecent(notary, head.date) && head.count > first {"}}},
		{"recent file expires", byAudit, []edit{{withheld, "start != nil {", "false {"}}},
		{"network log may be withheld", byAudit, []edit{{withheld, "if isGiven && log.HasCheckpoint(checkpoint) {", "if !isGiven || log.HasCheckpoint(checkpoint) {"}}},
		{"unfetched network log is required", byAudit, []edit{{withheld, "&& witness.IsSettled(witnessed.Time)", ""}}},
		{"notary witnesses nothing", detectByTest("testing/sim", "TestWithheldNetworkLogFailsAFirstAudit"), []edit{
			{"server/notary/openlog.go", "range witnessed {", "range witnessed[:0] {"},
		}},
		{"small notary removes recent logs", detectByTest("testing/sim", "TestSmallNotaryKeepsRecentLogs"), []edit{
			{"server/notary/space.go", "MinAge: prunelog.MinRetention, ", ""},
		}},
		{"stopped notary never resumes", detectByTest("server/notary", "TestStoppedNotaryResumesOnceItsLogsAreOld"), []edit{
			{"server/notary/space.go", "return now.Sub(listedAt)", "return 0 * now.Sub(listedAt)"},
		}},
		{"checkpoint overtakes the table", detectByTest("server/notary", "TestCheckpointAfterAGapWaitsForTheTable"), []edit{
			{"server/notary/cache.go", "!slices.ContainsFunc(received, c.followsGap)", "true"},
		}},
		{"pruner offers no checkpoints", detectByTest("testing/sim", "TestProversCiteTheCheckpointsOfThePruner"), []edit{
			{"protocol/prune/checkpoints.go", "return checkpoints", "return checkpoints[:0]"},
		}},
		{"brief member is not recorded", detectByTest("testing/sim", "TestDeletionsForABriefMemberAreVerified"), []edit{
			{"server/notary/recorder.go", "r.current.recordArrivals(r.listMembers())", ""},
		}},
		{"collector forges a head", byRecorder, []edit{{"server/notary/recorder.go", "if signed.Verify(r.config.Network.Authority) {", "if signed.Head.IsValid() {"}}},
		{"collector replays an old head", byRecorder, []edit{{"server/notary/recorder.go", "&& signed.LogStartedAt >= logStartedAt-int64(maxRelayedAge)", ""}}},
		{"undated prover counts", byAudit, []edit{{groups, "len(cited) < len(batch.Proofs) ||", ""}}},
		{"stopped notary accuses", byAudit, []edit{{groups, "observed.end < proved.end", "false"}}},
		{"newest checkpoint accuses", byAudit, []edit{{groups, "l.checkpoints[oldestIndex].Time - l.tolerance", "newestTime - l.tolerance"}}},
		{"tree hash is ignored", byAudit, []edit{{parse, "|| checkpoint.Root != tree.computeRoot()", ""}}},
		{"anyone is a notary", byAudit, []edit{{parse, "!isAppointed(network, first.id.Notary, first.delegation)", "false"}}},
		{"withheld log counts as lost", byAudit, []edit{{withheld, "state.isRecent(notary, head.date) {", "state.isRecent(notary, head.date) && head.count < last {"}}},
		{"lost head is not repeated", detectByTest("testing/sim", "TestWithheldLogFailsAFirstAudit"), []edit{
			{"server/notary/reporter.go", "&& !last.isRecorded", "&& false"},
		}},
		{"verifier ignores the group at the decision", detectByTest("storage/prunelog", "TestVerifyTamperedLog/prover replaced before the decision"), []edit{
			{"storage/prunelog/outcome.go", "proofs = proof.SelectByGroup(proofs, group)", ""},
		}},
		{"changed group is not logged", detectByTest("protocol/prune", "TestSelectDeletions"), []edit{
			{"protocol/prune/commit.go", "hasDeletion = true", ""},
		}},
	})
}
