package mutation

func init() {
	registerMutations("flow", []mutation{
		{"a path has no window", detectByTest("testing/sim", "TestTwiceTheLoadGivesSteadyThroughputAndEarlyRefusals/small uploads through a relay"), []edit{
			{"peer/flow/path.go", "p.hasCredit(now) && p.hasWindowRoom(now)", "p.hasCredit(now)"},
		}},
		{"an end-to-end link admits everything", detectByTest("peer/flow", "TestEndToEndLinksBoundASharedQueue"), []edit{
			{"peer/flow/link.go", "l.isEndToEnd && !l.hasStandingQueue(now)", "l.isEndToEnd"},
		}},
		{"a slow group counts as a standing queue", detectByTest("peer/flow", "TestOvertakenRequestDelaysNoBurst"), []edit{
			{"peer/flow/ticket.go", "!isOvertaken || !t.link.isEndToEnd", "!isOvertaken || isOvertaken"},
		}},
		{"every late forwarded write is hedged", detectByTest("peer/flow", "TestOneLateRequestAtATimeIsHedged"), []edit{
			{"peer/flow/endtoend.go", "t.linkBytes > 0 && l.hedged == nil", "t.linkBytes > 0"},
		}},
		{"a large write is hedged although its forwarder answers", detectByTest("testing/sim", "TestLargeWriteIsNotHedgedWhileItsForwarderAnswersPings"), []edit{
			{"protocol/coordinator/forward.go", "!hasAnswered.Load() && uplinkTicket", "uplinkTicket"},
		}},
		{"a silent forwarder relays parts", detectByTest("testing/sim", "TestForwardedLargeWriteDoesNotWaitForASilentForwarder"), []edit{
			{"protocol/coordinator/forward.go", "ticket, header.SilentForwarder)", "ticket, nil)"},
		}},
		{"a write does not outlast a catch-up", detectByTest("testing/sim", "TestWriteOutlastsTheCatchUpOfItsFifthMember"), []edit{
			{"protocol/coordinator/attempt.go", "failed.isAwaitingCatchUp() {", "false {"},
		}},
		{"a slow disk grants no credit", detectByTest("peer/flow", "TestBacklog"), []edit{
			{"peer/flow/backlog.go", "\tif w.hasQueue() {", "if false {"},
		}},
		{"a sender ignores its credit", detectByTest("peer/flow", "TestCreditLimitsTheUnansweredWrites"), []edit{
			{"peer/flow/path.go", "min(cmp.Or(creditBytes, grownBytes), grownBytes)", "max(cmp.Or(creditBytes, grownBytes), grownBytes)"},
		}},
		{"queued copies look like an outage", detectByTest("testing/sim", "TestSingleRequestBehindALongQueueIsBusy"), []edit{
			{"protocol/coordinator/write.go", " || s.isQueuedOnPaths(view, current, deadline)", ""},
		}},
		{"bulk parts ignore their latency", detectByTest("testing/sim", "TestRepairUnderAnUploadLimitRepeatsFewTransfers"), []edit{
			{"peer/bulk/downloader.go", "d.sizer.limitPartSize(d.GetPartSize())", "d.GetPartSize()"},
		}},
		{"a waiting stream holds its window", detectByTest("peer/p2p", "TestStreamIsChargedForItsWindowOnlyBetweenReads"), []edit{
			{"peer/p2p/streamwindow.go", "s.setCharged(false)\n\tbyteCount", "byteCount"},
		}},
		{"stalled streams have no bound", detectByTest("peer/p2p", "TestStreamIsChargedForItsWindowOnlyBetweenReads"), []edit{
			{"peer/p2p/streamwindow.go", "err == nil && !s.setCharged(true)", "err == nil && !s.setCharged(true) && false"},
		}},
		{"a hung disk accepts every write", detectByTest("testing/sim", "TestWriteBehindAnotherGatewaysCopiesIsRefusedEarly"), []edit{
			{"peer/flow/backlog.go", "if isHung || isLate ||", "if isHung && false || isLate ||"},
		}},
		{"a refusal is forgotten", detectByTest("testing/sim", "TestWriteBehindAnotherGatewaysCopiesIsRefusedEarly"), []edit{
			{"peer/flow/path.go", "t.link.holdRefusal(now, position)", ""},
		}},
		{"a late write is stored", detectByTest("peer/flow", "TestBacklog"), []edit{
			{"peer/flow/backlog.go", "if isHung || isLate ||", "if isHung || isLate && false ||"},
		}},
		{"an isolated relay reports success", detectByTest("testing/sim", "TestLargeUploadOnASlowUplinkSurvivesAnIsolatedHolder"), []edit{
			{"protocol/coordinator/relay.go", "return deliveredCount > 0", "return true"},
		}},
		{"a slow relay between members is never bypassed", detectByTest("testing/sim", "TestLargeUploadBypassesASlowRelayBetweenMembers"), []edit{
			{"protocol/coordinator/scatter.go", "s.relayedCount.Load() == relayedCount &&", "relayedCount < 0 &&"},
		}},
		{"a slow connection keeps its parts", detectByTest("testing/sim", "TestUploadBehindARouterQueueSurvivesASlowConnection"), []edit{
			{"peer/stripe/schedule.go", " && age < slowPathFactor*hedgeDelay", ""},
		}},
		{"queued replies look like an outage", detectByTest("testing/sim", "TestSingleRequestBehindALongQueueIsBusy"), []edit{
			{"protocol/coordinator/read.go", "if read.isReplyQueued() {", "if false {"},
		}},
	})
}
