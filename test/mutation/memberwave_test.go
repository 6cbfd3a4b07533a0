package mutation

func init() {
	const directory = "protocol/membership/"
	detectBy := func(name string) detector { return detectByTest("protocol/membership", name) }
	lagging, sharedView, earlier := detectBy("TestLaggingNodeReceivesEachChangeOnce"), detectBy("TestPushedArrivalsShareAView"), detectBy("TestEarlierAnswerLeavesASilentSubjectEvictable")
	silence := detectByTest("rules/lease", "TestSilenceSurvivesOneInterruption")
	registerMutations("member wave", []mutation{
		{"exchanges claim no record", lagging, []edit{{directory + "exchange/fetchclaims.go", "other == nil || ", "true || "}}},
		{"an exchange fetches no tombstone", lagging, []edit{{directory + "exchange/run.go", "!r.fetchTombstones(page) || ", ""}}},
		{"a superseded record gets no answer", detectBy("TestRequestForASupersededRecordReturnsItsSuccessor"), []edit{
			{directory + "tablereader.go", ", d.table.FindSuccessor(version)", ""},
		}},
		{"every arrival builds a view", sharedView, []edit{{directory + "publish.go", "; mayWait && ", "; false && "}}},
		{"a departure waits for the interval", sharedView, []edit{{directory + "merge.go", "(!isNear || isArrival(member, previous))", "true"}}},
		{"a changed reach is no change", detectByTest("protocol/membership/memberview", "TestDerivedViewEqualsANewOne"), []edit{
			{"core/placement/difference.go", "return len(a) == len(b) && &a[0] == &b[0] || ", "return true || "},
		}},
		{"earlier answers are discarded", detectBy("TestPingsOfSeveralRoundsAddUp"), []edit{{directory + "silentsubject.go", "return found && ", "return false && found && "}}},
		{"an earlier answer never expires", earlier, []edit{{directory + "silentsubject.go", " < a.network.DepartureTimeout()", " >= 0"}}},
		{"an earlier answer needs no signers", earlier, []edit{{directory + "silentsubject.go", "a.findUnevictable(view, silent)", "a.findUnevictable(view, unanswered)"}}},
		{"the replies to a step are discarded", detectBy("TestConfirmationsOfAStepAddUp"), []edit{
			{directory + "confirmation.go", "r.affected == nil && r.localState.IsActivationUnconfirmed", "r.affected == nil"},
		}},
		{"an interruption counts as silence", silence, []edit{{"rules/lease/holder.go", "h.reachingUntil.Add(-h.LeaseDuration), now", "now, now"}}},
		{"earlier silence counts at once", silence, []edit{{"rules/lease/holder.go", "silence >= h.LeaseDuration/2", "true"}}},
		{"a heartbeat ends no earlier silence", silence, []edit{{"rules/lease/holder.go", "max(lastHeardAt, h.earlierSince)", "h.earlierSince"}}},
		{"an activation waits for a silent neighbor", detectBy("TestSilentNeighborDelaysOnlyTheConfirmation"), []edit{
			{directory + "silentsubject.go", "!slices.Contains(view.ListNeighbors(a.position, 1), member) && ", ""},
		}},
		{"an activated joiner is not dialed", detectBy("TestUndialableMemberDialsAJoinerThatActivatedDuringItsSilence"), []edit{
			{directory + "probe/prober.go", "append(waiting, activated...)", "append(waiting, activated[:0]...)"},
		}},
	})
}
