package mutation

func init() {
	const restart, current, verify = "storage/networklog/restart.go", "storage/prunelog/currentlogs.go", "storage/prunelog/verify.go"
	const networkLogs, evictions, withheld = "cli/logaudit/networklogs.go", "storage/networklog/evictions.go", "storage/prunelog/withheld.go"
	detectByCase := func(name string) detector {
		return detectByTest("storage/prunelog", "TestVerifyNotarizedLog/"+name+" rings 1")
	}
	byStrict := detectByTest("storage/prunelog", "TestStrictVerificationRefusesWhatHasNoVerdict")
	registerMutations("audits", []mutation{
		{"old log precedes a head", detectByCase("head after a long stop"), []edit{{restart, "earliestTime <= endTime && ", ""}}},
		{"overlapping log precedes a head", detectByCase("restart with a clock that was set back"), []edit{{restart, " && endTime <= o.tolerance", ""}}},
		{"log of another notary precedes a head", detectByCase("head in the log of another notary"), []edit{{restart, "other.ID.Notary == o.ID.Notary && ", ""}}},
		{"stale proof counts after a restart", detectByCase("stale checkpoint before a restart"), []edit{{restart, "log.isStale(index, earliestTime-offset)", "false"}}},
		{"undated proof counts after a restart", detectByCase("undated proof before a restart"), []edit{{restart, "citationCount == len(batch.Proofs)", "citationCount > 0"}}},
		{"distant provers count after a restart", detectByCase("distant provers across a restart"), []edit{{restart, " && len(log.findOmitted(batch, proved).Omitted) == 0", ""}}},
		{"unknown prover counts after a restart", detectByCase("group member that both logs lack"), []edit{{restart, "log.mayAllCount(batch.Group, proved) && ", ""}}},
		{"log of a departed notary is current", detectByCase("departed notary whose clock was ahead"), []edit{{current, `running.path != "" &&`, "false &&"}}},
		{"one clock dates the audit", detectByCase("removed log and a clock that was ahead"), []edit{{current, "current[(len(current)-1)/2]", "current[len(current)-1]"}}},
		{"future head stays recent", detectByCase("expired head on a clock that is ahead"), []edit{{current, "isGiven && date.Before", "false && isGiven && date.Before"}}},
		{"audit without a notary passes", detectByCase("no running notary"), []edit{{withheld, `n.options.running.path != "" {`, "false {"}}},
		{"only notary dates the audit", detectByCase("removed log and the only clock ahead"), []edit{{withheld, "!fetchedAt.IsZero()", "false"}}},
		{"fork with an equal count loses nothing", detectByCase("fork with an equal count"), []edit{{withheld, "p.lowestLater.count <= last", "p.lowestLater.count < last"}}},
		{"recent start of a leaver expires", detectByCase("recent start of a lost node"), []edit{{withheld, "isRecent := p.findRecentStart(state) != nil", "isRecent := false"}}},
		{"recent head of a leaver expires", detectByCase("recent head of a lost node"), []edit{{withheld, "isRecent || state", "isRecent && state"}}},
		{"strict audit passes a lost deletion", byStrict, []edit{{verify, " && r.LostDeletionCount == 0", ""}}},
		{"strict audit passes an unconfirmed deletion", byStrict, []edit{{verify, " && r.UnconfirmedCount == 0", ""}}},
		{"stopped notary counts as running", detectByTest("cli/logaudit", "TestOnlyANotaryThatAttestsCountsAsRunning"), []edit{
			{networkLogs, "!notary.listing.IsNotaryStopped && ", ""},
		}},
		{"lost leave counts as an eviction", detectByTest("cli/logaudit", "TestRetiredEvictionIsNoLostLeave"), []edit{
			{evictions, "state != StateAbsent || isAbsent[position]", "true"},
		}},
		{"unrecorded departure counts as an eviction", detectByTest("cli/logaudit", "TestDepartureThatNoNotaryHasRecordedIsNoEviction"), []edit{
			{evictions, "|| isAbsent[position]", "|| len(isAbsent) == 0"},
		}},
		{"the first observation decides", detectByTest("cli/logaudit", "TestLastObservationOfAnyNotaryDecidesTheCauseOfADeparture"), []edit{
			{evictions, "date.After(observation.Date)", "observation.Date.IsZero()"},
		}},
		{"marker outlasts a return", detectByTest("cli/logaudit", "TestReturnOfARetiredNodeOutdatesItsMarker"), []edit{
			{networkLogs, "return wasObserved &&", "return !wasObserved &&"},
		}},
		{"short leave has no leaving entry", detectByTest("server/notary", "TestEveryLeaveHasALeavingEntry"), []edit{
			{"server/notary/openlog.go", "previous.GetState() != identity.StateLeaving", "false"},
		}},
		{"recovery reads the log of another notary", detectByTest("cli/logaudit", "TestLoggedMembersComeFromTheLatestOwnLog"), []edit{
			{networkLogs, "id.Notary != l.PublicKey", "id.StartedAt < 0"},
		}},
		{"retired eviction counts as a leave", detectByTest("cli/logaudit", "TestRetiredEvictionIsNoLostLeave"), []edit{
			{"cli/logaudit/fetchall.go", "errNoLastLeave) && !node.isListed", "errNoLastLeave) && false"},
		}},
		{"returner is not asked", detectByTest("cli/logaudit", "TestMemberThatReturnsBeforeTheNotariesAreReadIsAsked"), []edit{
			{networkLogs, "len(notaries)+len(failures) > 0", "false"},
		}},
		{"checkpoint follows a failed exchange", detectByTest("server/notary", "TestCheckpointAfterAFailedExchangeIsDropped"), []edit{
			{"server/notary/cache.go", "if syncTable() {", "if syncTable() || true {"},
		}},
		{"clean stop reports no head", detectByTest("testing/sim", "TestCleanStopReportsTheHead"), []edit{
			{"server/node/stop.go", "n.notary.Reporter.Flush()", ""},
		}},
		{"accepted loss covers later heads", detectByTest("storage/prunelog", "TestAcceptedLossExcusesOnlyEarlierHeadsOfItsNode"), []edit{
			{"storage/prunelog/acceptedlosses.go", "!date.After(l[position].Date)", "!date.After(l[position].Date) || !l[position].Date.IsZero()"},
		}},
		{"strict audit accepts a loss", detectByTest("storage/prunelog", "TestAcceptedLossExcusesOnlyEarlierNetworkLogs"), []edit{
			{verify, "options.AcceptedLosses = nil", ""},
		}},
		{"placeholder of a removal is listed", detectByTest("protocol/membership", "TestPlaceholderOfARemovalIsNotListed"), []edit{
			{"protocol/membership/directory.go", "retirement.IsRetiredTombstone(member.Summarize(), d.position)", "(retirement == nil)"},
		}},
		{"notary logs a stale table", detectByTest("testing/sim", "TestReturningNotaryLogsNoEvictedMemberAsActive"), []edit{
			{"server/notary/recorder.go", "return localState.IsTableCurrent ||", "return true ||"},
		}},
		{"timeout replaces every table", detectByTest("testing/sim", "TestReturningNotaryLogsNoEvictedMemberAsActive"), []edit{
			{"server/notary/recorder.go", "localState.HasMostTables() && ", ""},
		}},
		{"one member silences a notary", detectByTest("testing/sim", "TestOneMemberCannotSilenceANotary"), []edit{
			{"protocol/membership/catchup/tablesync.go", "if 2*len(pending) < sourceCount {", "if sourceCount < 0 {"},
		}},
		{"notary logs a retired member", detectByTest("testing/sim", "TestReturningNotaryLogsNoEvictedMemberAsActive"), []edit{
			{"server/notary/recorder.go", "return member.IsPresent() && snapshot", "return false && snapshot"},
		}},
		{"handed-over chain fails the audit", detectByTest("cli/logaudit", "TestSecondChainAfterALeavePassesTheAudit"), []edit{
			{"cli/logaudit/assembledlog.go", "saveHandOverMarkers(handOvers)", "saveHandOverMarkers(nil)"},
		}},
		{"any chain counts as handed over", detectByTest("cli/logaudit", "TestSecondChainExcusesNoLossOfTheFirst"), []edit{
			{"storage/prunelog/handover.go", "return err == nil", "return true"},
		}},
		{"continued chain is superseded", detectByTest("storage/prunelog", "TestOnlyTheChainInUseNeedsNoHandOver"), []edit{
			{"storage/prunelog/chain.go", " && other.end.After(s.end)", ""},
		}},
		{"two chains are open", detectByTest("storage/prunelog", "TestOnlyTheChainInUseNeedsNoHandOver"), []edit{
			{"storage/prunelog/chain.go", "!other.isHandedOver || ", ""},
		}},
		{"shorter copy hands a chain over", detectByTest("storage/prunelog", "TestHandOverMarkerCountsBesideAnyWholeCopy"), []edit{
			{verify, "if len(parsed.entries) == len(file.entries) {", "if true {"},
		}},
		{"expired files explain a later chain", detectByTest("storage/prunelog", "TestVerifyChainsOfSeveralLeaves"), []edit{
			{withheld, "&& !slices.ContainsFunc(p.chains, isSuccessor)", "&& isSuccessor != nil"},
		}},
		{"head dates another chain", detectByTest("storage/prunelog", "TestVerifyChainsOfSeveralLeaves"), []edit{
			{"storage/prunelog/notarized.go", "range slices.Backward(chain) {", "range slices.Backward(slices.Concat(n.pruners[pruner].chains...)) {"},
		}},
		{"accepted count covers any", detectByTest("cli/logaudit", "TestAcceptedLossCoversOnlyTheStatedMissingCount"), []edit{
			{"cli/logaudit/fetchall.go", "missingCount > m.Accepted", "min(missingCount, 1) > m.Accepted"},
		}},
		{"failed hold is not repeated", detectByTest("testing/sim", "TestFailedHoldIsRepeated"), []edit{
			{"server/notary/reporter.go", "if remainingCount > 0 {", "if false {"},
		}},
		{"new chain postpones a lost head", detectByTest("server/notary", "TestReportsOfANewChainPostponeALostHeadOnce"), []edit{
			{"server/notary/heldheads.go", " && !held.isPostponed", ""},
		}},
		{"recovery excuses a leaver", detectByTest("cli/logaudit", "TestMemberLostInARecoveryIsNoLostLeave"), []edit{
			{"cli/logaudit/fetchall.go", "latest.IsLastCounted() && ", ""},
		}},
		{"log outlasts a recovery", detectByTest("testing/sim", "TestNotaryLogsNoDepartureOfAMemberLostInARecovery"), []edit{
			{"server/notary/recorder.go", " || r.current.generation != generation", ""},
		}},
		{"clean stop drops the held heads", detectByTest("testing/sim", "TestHeldHeadSurvivesACleanStopOrALeave/restart of notaries"), []edit{
			{"server/node/stop.go", "n.notary.Collector.Close()", ""},
		}},
		{"held head is not forwarded", detectByTest("testing/sim", "TestCrashOfAPrunerKeepsGroupsVerified"), []edit{
			{"server/notary/heldheads.go", "c.forwardHead(held.signed)", ""},
		}},
		{"report releases no held head", detectByTest("testing/sim", "TestReportedHeadIsNotForwardedAgain"), []edit{
			{"server/notary/heldheads.go", "DeletionCount {\n\t\theld.isReported = true", "DeletionCount {"},
		}},
		{"restart ends the dating of deletions", detectByTest("testing/sim", "TestRollingRestartOfNotariesKeepsGroupsVerified/without a held head"), []edit{
			{restart, "if len(citedLogs) == 0 {", "if len(citedLogs) >= 0 {"},
		}},
		{"verifier ignores the log before a restart", detectByNotarizedLog(), []edit{
			{restart, "if len(citedLogs) == 0 {", "if len(citedLogs) >= 0 {"},
		}},
		{"notary leaves with its logs", detectByTest("testing/sim", "TestLeavingNotaryHandsItsLogsOver"), []edit{
			{"server/logkeeper/handover.go", "isFinished = h.sendNetworkLogs(mayRetry) && isFinished", ""},
		}},
	})
}
