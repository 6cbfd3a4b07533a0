package mutation

func init() {
	const p2p = "peer/p2p"
	registerMutations("transport", []mutation{
		{"address withdrawn without a replacement", detectByTest(p2p, "TestPublicAddressIsWithdrawnOnlyForAReplacement"), []edit{
			{p2p + "/reachability.go", "case len(relayed) > 0:", "default:"},
		}},
		{"dial-back to any host for any key", detectByTest(p2p, "TestDialBackTargetsAreLimited"), []edit{
			{p2p + "/dialback.go", "(isMember || !isRelayAddress(observed)", "(true || !isRelayAddress(observed)"},
		}},
		{"stream above the limit ends the connection", detectByTest(p2p, "TestExhaustedStreamWindowsEndNoConnection"), []edit{
			{p2p + "/tunnel.go", "s.initial.charge(int64(size))", "return s.initial.reserve(int64(size))"},
		}},
		{"circuits of a silent relay stay in use", detectByTest(p2p, "TestIdleCircuitThroughPausedRelayIsReplaced"), []edit{
			{p2p + "/swarm.go", "t.watchRelay(relayKey)", "_ = relayKey"},
		}},
		{"one circuit dial at a time", detectByTest(p2p, "TestDialDoesNotWaitForPausedRelay"), []edit{
			{p2p + "/circuit.go", "return dialer.Dial(ctx, address, id)", "_ = dialer\n\treturn t.Client.Dial(ctx, address, id)"},
		}},
		{"connection in backoff stays in use", detectByTest(p2p, "TestConnectionInRetransmissionBackoffTakesNoNewCalls"), []edit{
			{p2p + "/remote.go", "now + r.retireStalledLocked(now)", "now + time.Second"},
		}},
		{"expired request is handled", detectByTest(p2p, "TestExpiredRequestIsNotHandled"), []edit{
			{p2p + "/receive.go", "if readClock() > deadline {", "if false {"},
		}},
		{"no limit of sockets per address", detectByTest(p2p, "TestOneHostCannotUseAllInboundSockets"), []edit{
			{p2p + "/admission.go", "return usedCount < limit/2 ||", "return true ||"},
		}},
		{"outsiders use the members' buffers", detectByTest(p2p, "TestKeysThatAreNotMembersCannotUseAllBuffers"), []edit{
			{p2p + "/budget.go", "if totalBytes <= maxOutsiderBytes ||", "if true ||"},
		}},
		{"no queue limit at position zero", detectByTest("platform/qos", "TestPeerAtPositionZeroHasTheQueueLimit"), []edit{
			{"platform/qos/governor.go", "&& flow.isRemote", "&& flow.peer != (placement.Position{})"},
		}},
		{"overtaken holder keeps its parts", detectByTest("peer/stripe", "TestOneSlowHolderDoesNotDelayARead"), []edit{
			{"peer/stripe/schedule.go", "s.noteOvertaking(now, finished)", ""},
		}},
		{"no hedge before the first part", detectByTest("peer/stripe", "TestOneSlowHolderDoesNotDelayARead"), []edit{
			{"peer/stripe/schedule.go", "s.successCount == 0 && s.firstHedgeDelay > 0", "false"},
		}},
		{"heartbeats wait behind large messages", detectByTest(p2p, "TestDelayedHeartbeatsGetAConnectionOfTheirOwn"), []edit{
			{p2p + "/remote.go", "r.dialForDelayedHeartbeatLocked(now)", ""},
		}},
		{"closed listener stays closed", detectByTest(p2p, "TestClosedListenerIsOpenedAgain"), []edit{
			{p2p + "/listen.go", "go t.restoreListener(address)", ""},
		}},
	})
}
