package mutation

func init() {
	registerMutations("storm", []mutation{
		{"pings and heartbeats ignore the congestion", detectByTest("peer/rpc", "TestTimeoutsDelayRetriesOnlyIfThePeerIsSending"), []edit{
			{"peer/rpc/queuedelay.go", "retryDelayFactor = 8", "retryDelayFactor = 0"},
		}},
		{"requests for summaries have no window", detectByTest("testing/sim", "TestLateSummariesLimitTheUnansweredRequests"), []edit{
			{"platform/qos/classes.go", "slotCount: 4, isAdaptive", "slotCount: 4096, isAdaptive"},
		}},
		{"late replies widen the window", detectByTest("platform/qos", "TestAdaptiveLimit"), []edit{
			{"platform/qos/adaptivelimit.go", "isLate || waitingCount == 0", "isLate && false || waitingCount == 0"},
		}},
		{"a request's size does not count in the window", detectByTest("platform/qos", "TestAdaptiveLimit"), []edit{
			{"platform/qos/slots.go", "next.CountSlots != nil", "false"},
		}},
		{"every request takes one slot", detectByTest("protocol/summary", "TestLargeRequestsTakeMoreSlots"), []edit{
			{"protocol/summary/batcher.go", "1 + countQueries()/queriesPerSlot", "1"},
		}},
		{"comparisons of all states have one rank", detectByTest("protocol/replication/comparison", "TestCompleteCellsAreAdmittedLast"), []edit{
			{"protocol/replication/comparison/slots.go", "int(max(state, voting.StateFetching))", "0"},
		}},
		{"a sudden queue stalls every peer", detectByTest("peer/rpc", "TestSuddenQueueStallsNoPeer"), []edit{
			{"peer/rpc/stall.go", "reference != nil", "false"},
		}},
		{"slow syncs are no overload", detectByTest("peer/rpc", "TestSlowRepliesOfMostPeersAreAnOverload"), []edit{
			{"peer/rpc/overload.go", "m.slowPermille > 500", "false"},
		}},
		{"pings of a stopped peer have no backoff", detectByTest("peer/rpc", "TestStoppedPeerGetsFewCalls"), []edit{
			{"peer/rpc/stall.go", "silenceDivisor = 4", "silenceDivisor = 1 << 20"},
		}},
		{"a silent member makes every round full", detectByTest("testing/sim", "TestSilentMemberAddsOneHeartbeatToARound"), []edit{
			{"protocol/membership/heartbeat.go", "len(responsive) < quorum.Majority(len(panel))", "len(responsive) < len(panel)"},
		}},
		{"blocked cells repeat their surveys", detectByTest("protocol/prune", "TestBlockedCellsWaitInOneRequestPerMember"), []edit{
			{"protocol/prune/scheduler.go", "state.waitForQuorum(now)", ""},
		}},
		{"a queued challenge is polled", detectByTest("protocol/prune", "TestQueuedChallengeIsNotPolled"), []edit{
			{"protocol/prune/prover.go", "request.HoldTime > 0", "false"},
		}},
		{"a member that can prove again waits for the timeout", detectByTest("protocol/prune", "TestBlockedCellsWaitInOneRequestPerMember"), []edit{
			{"protocol/prune/await.go", "s.pruners.forwardNotifications(source)", "_ = source"},
		}},
		{"a member that replies late is silent", detectByTest("testing/sim", "TestSilentMemberAddsOneHeartbeatToARound"), []edit{
			{"protocol/membership/heartbeat.go", "h.lateReplies.RemoveFrom(silent)", "silent"},
		}},
		{"members that reply late cause prompt attempts to evict", detectByTest("protocol/membership", "TestSlowRepliesCauseFewEvictionAttempts"), []edit{
			{"protocol/membership/heartbeat.go", "h.lateReplies.RemoveFrom(silent)", "silent"},
			{"protocol/membership/eviction.go", "attemptWindowFactor = 256", "attemptWindowFactor = 0"},
		}},
		{"attempts to evict ignore the congestion", detectByTest("protocol/membership", "TestLostRepliesCauseFewEvictionAttempts"), []edit{
			{"protocol/membership/eviction.go", "at.isDue(now, timeout, congestion)", "at.isDue(now, timeout, 0*congestion)"},
		}},
		{"health probes ignore the budget", detectByTest("server/health", "TestBudgetLimitsFollowUpProbes"), []edit{
			{"server/health/neighbors.go", "+followUpLimit,", "+maxProbeCount,"},
		}},
		{"the periodic check ignores the congestion", detectByTest("testing/sim", "TestPeriodicCheckWaitsForACongestion"), []edit{
			{"protocol/replication/repair/periodic.go", "checkDelayFactor = 2048", "checkDelayFactor = 0"},
			{"protocol/replication/repair/periodic.go", "&& s.Client.Scheduler.IsOverloaded()", "&& false"},
		}},
		{"a queue beyond the timeouts is no congestion", detectByTest("peer/rpc", "TestTimeoutsDelayRetriesOnlyIfThePeerIsSending"), []edit{
			{"peer/rpc/queuedelay.go", "health.lastRequestAt > sentAt", "false"},
		}},
	})
}
