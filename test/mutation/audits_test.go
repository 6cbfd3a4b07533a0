package mutation

func init() {
	const restart, current, verify = "storage/networklog/restart.go", "storage/prunelog/currentlogs.go", "storage/prunelog/verify.go"
	const networkLogs = "cli/logaudit/networklogs.go"
	byRestart := detectByTest("storage/prunelog", "TestVerifyNotarizedLog/restart|long_stop|another_notary|lack")
	byClock := detectByTest("storage/prunelog", "TestVerifyNotarizedLog/clock|running_notary")
	byStrict := detectByTest("storage/prunelog", "TestStrictVerificationRefusesWhatHasNoVerdict")
	registerMutations("audits", []mutation{
		{"old log precedes a head", byRestart, []edit{{restart, "earliestTime <= endTime && ", ""}}},
		{"overlapping log precedes a head", byRestart, []edit{{restart, " && endTime <= o.tolerance", ""}}},
		{"log of another notary precedes a head", byRestart, []edit{{restart, "other.ID.Notary == o.ID.Notary && ", ""}}},
		{"stale proof counts after a restart", byRestart, []edit{{restart, "log.isStale(index, earliestTime-offset)", "false"}}},
		{"undated proof counts after a restart", byRestart, []edit{{restart, "citationCount == len(batch.Proofs)", "citationCount > 0"}}},
		{"distant provers count after a restart", byRestart, []edit{{restart, " && len(log.findOmitted(batch, proved).Omitted) == 0", ""}}},
		{"unknown prover counts after a restart", byRestart, []edit{{restart, "log.mayAllCount(batch.Group, proved) && ", ""}}},
		{"log of a departed notary is current", byClock, []edit{{current, `running.path != "" &&`, "false &&"}}},
		{"one clock dates the audit", byClock, []edit{{current, "current[(len(current)-1)/2]", "current[len(current)-1]"}}},
		{"future head stays recent", byClock, []edit{{current, "isGiven && date.Before", "false && isGiven && date.Before"}}},
		{"audit without a notary passes", byClock, []edit{{"storage/prunelog/withheld.go", `n.options.running.path != "" {`, "false {"}}},
		{"strict audit passes a lost deletion", byStrict, []edit{{verify, " && r.LostDeletionCount == 0", ""}}},
		{"strict audit passes an unconfirmed deletion", byStrict, []edit{{verify, " && r.UnconfirmedCount == 0", ""}}},
		{"stopped notary counts as running", detectByTest("cli/logaudit", "TestOnlyANotaryThatAttestsCountsAsRunning"), []edit{
			{networkLogs, "!notary.listing.IsNotaryStopped && ", ""},
		}},
		{"lost leave counts as an eviction", detectByTest("cli/logaudit", "TestRetiredEvictionIsNoLostLeave"), []edit{
			{networkLogs, "state != networklog.StateLeaving && ", "state != networklog.StateAbsent && "},
		}},
		{"retired eviction counts as a leave", detectByTest("cli/logaudit", "TestRetiredEvictionIsNoLostLeave"), []edit{
			{"cli/logaudit/fetchall.go", "errNoLastLeave) && !node.isListed", "errNoLastLeave) && false"},
		}},
		{"returner is not asked", detectByTest("cli/logaudit", "TestMemberThatReturnsBeforeTheNotariesAreReadIsAsked"), []edit{
			{networkLogs, "len(notaries)+len(failures) > 0", "false"},
		}},
		{"clean stop reports no head", detectByTest("testing/sim", "TestCleanStopReportsTheHead"), []edit{
			{"server/node/stop.go", "n.notary.Reporter.Flush()", ""},
		}},
		{"restart ends the dating of deletions", detectByTest("testing/sim", "TestRollingRestartOfNotariesKeepsGroupsVerified"), []edit{
			{restart, "if len(citedLogs) == 0 {", "if len(citedLogs) >= 0 {"},
		}},
		{"notary leaves with its logs", detectByTest("testing/sim", "TestLeavingNotaryHandsItsLogsOver"), []edit{
			{"server/logkeeper/handover.go", "isFinished = h.sendNetworkLogs(mayRetry) && isFinished", ""},
		}},
	})
}
