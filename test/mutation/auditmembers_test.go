package mutation

func init() {
	byListing, byFetch := detectByTest("testing/sim", "TestLogListingRevealsNewMembers"), detectByTest("cli/logaudit", "TestFetchAllThroughAGatewayWithAnOutdatedTable")
	registerMutations("audit members", []mutation{
		{"a listing compares no members", byListing, []edit{{"server/logkeeper/service.go", "if address.Kept == nil {", "if false {"}}},
		{"the table is taken once", byFetch, []edit{{"cli/logaudit/fetchall.go", "if len(added) == 0 {", "if round > 0 {"}}},
		{"unknown members are ignored", byFetch, []edit{{"cli/logaudit/fetchall.go", "!listed[id.Position].coversIncarnation(id.Incarnation)", "false"}}},
		{"a tombstone covers a return", byFetch, []edit{{"cli/logaudit/fetchall.go", "l.Incarnation >= incarnation", "true"}}},
		{"a listing compares no evictions", detectByTest("testing/sim", "TestGatewayWithoutATombstoneAsksTheEvictedNode"), []edit{{"server/logkeeper/members.go", "return 0, member.IsEvicted", "return 0, false"}}},
		{"unlisted evicted nodes are not asked", detectByTest("cli/logaudit", "TestFetchAllAsksAnEvictedNodeThatTheGatewayLacks"), []edit{
			{"cli/logaudit/fetchall.go", "== quorum.Intersecting", "> quorum.Intersecting"},
		}},
		{"unknown evictions are only notices", detectByTest("cli/logaudit", "TestEvictionsWithDifferentIncarnationsAreReported"), []edit{
			{"cli/logaudit/fetchall.go", "< quorum.Intersecting", "<= quorum.Intersecting"},
		}},
		{"the gateway calls only members of its table", detectByTest("testing/sim", "TestGatewayWithoutATombstoneAsksTheEvictedNode"), []edit{
			{"server/logkeeper/members.go", "return cached", "return known"},
		}},
		{"a leaver reports a lease", detectByTest("testing/sim", "TestLeaverReportsTheLackOfALease"), []edit{
			{"server/node/status.go", "status.LacksLease = ", "status.LacksLease = status.State != identity.StateLeaving && "},
		}},
	})
	byAlarm, byExpiry := detectByTest("testing/sim", "TestLeaverReportsAnUnreadableKeptLog"), detectByTest("server/logkeeper", "TestKeptLogExpiresAfterItsRunningTime")
	registerMutations("kept logs", []mutation{
		{"an unlisted directory raises no alarm", byAlarm, []edit{{"server/logkeeper/handover.go", "h.setKeptError(Directory, err)", ""}}},
		{"an unsent copy raises no alarm", byAlarm, []edit{{"server/logkeeper/handover.go", "h.setKeptError(directory, cause)", ""}}},
		{"a partial copy raises no alarm", byAlarm, []edit{{"server/logkeeper/handover.go", "h.setKeptError(directory, fileErr)", ""}}},
		{"a copy ages before the start", byExpiry, []edit{{"server/logkeeper/service.go", "finishScan(nil, config.Runtime.Now())", "finishScan(nil, 0)"}}},
	})
	byFork := detectByTest("cli/logaudit", "TestFetchDetectsAForkOfEqualSize")
	registerMutations("forked log", []mutation{
		{"only sizes are compared", byFork, []edit{{"cli/logaudit/fetch.go", "listed.Digest == (record.Key{})", "true"}}},
		{"earlier files are not compared", byFork, []edit{{"cli/logaudit/fetch.go", "!mayBeForked[id.Chain] && ", ""}}},
		{"a branch replaces another", byFork, []edit{{"cli/logaudit/fetch.go", "!bytes.Equal(other, content)", "other == nil"}}},
		{"a member lists no digest", detectByTest("server/logkeeper", "TestOwnListingHasTheDigestOfTheNewestFile"), []edit{{"server/logkeeper/service.go", "if len(files) > 0 {", "if false {"}}},
	})
	registerMutations("own log", []mutation{
		{"a zeroed tail is no loss", detectByTest("storage/prunelog", "TestZeroedTailOfTheOpenLogIsALoss"), []edit{{"storage/prunelog/loss.go", " || l.lacksLastMarker(current)", ""}}},
	})
}
