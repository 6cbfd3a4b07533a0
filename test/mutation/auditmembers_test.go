package mutation

func init() {
	byListing, byFetch := detectByTest("sim", "TestLogListingRevealsNewMembers"), detectByTest("prunelog", "TestFetchAllThroughAGatewayWithAnOutdatedTable")
	registerMutations("audit members", []mutation{
		{"a listing compares no members", byListing, []edit{{"logkeeper/service.go", "if address.Kept == nil {", "if false {"}}},
		{"the table is taken once", byFetch, []edit{{"prunelog/fetchall.go", "if len(added) == 0 {", "if round > 0 {"}}},
		{"unknown members are ignored", byFetch, []edit{{"prunelog/fetchall.go", "!listed[id.Position].coversIncarnation(id.Incarnation)", "false"}}},
		{"a tombstone covers a return", byFetch, []edit{{"prunelog/fetchall.go", "l.Incarnation >= incarnation", "true"}}},
		{"a listing compares no evictions", detectByTest("sim", "TestGatewayWithoutATombstoneAsksTheEvictedNode"), []edit{{"logkeeper/members.go", "return 0, len(member.Evictions) > 0", "return 0, false"}}},
		{"unlisted evicted nodes are not asked", detectByTest("prunelog", "TestFetchAllAsksAnEvictedNodeThatTheGatewayLacks"), []edit{
			{"prunelog/fetchall.go", "== quorum.Intersecting", "> quorum.Intersecting"},
		}},
		{"unknown evictions are only notices", detectByTest("prunelog", "TestEvictionsWithDifferentIncarnationsAreReported"), []edit{
			{"prunelog/fetchall.go", "< quorum.Intersecting", "<= quorum.Intersecting"},
		}},
		{"the gateway calls only members of its table", detectByTest("sim", "TestGatewayWithoutATombstoneAsksTheEvictedNode"), []edit{
			{"logkeeper/members.go", "return cached", "return known"},
		}},
		{"a leaver reports a lease", detectByTest("sim", "TestLeaverReportsTheLackOfALease"), []edit{
			{"node/status.go", "status.LacksLease = ", "status.LacksLease = status.State != identity.StateLeaving && "},
		}},
	})
	byAlarm, byExpiry := detectByTest("sim", "TestLeaverReportsAnUnreadableKeptLog"), detectByTest("logkeeper", "TestKeptLogExpiresAfterItsRunningTime")
	registerMutations("kept logs", []mutation{
		{"an unlisted directory raises no alarm", byAlarm, []edit{{"logkeeper/handover.go", "h.setKeptError(Directory, err)", ""}}},
		{"an unsent copy raises no alarm", byAlarm, []edit{{"logkeeper/handover.go", "h.setKeptError(directory, cause)", ""}}},
		{"a partial copy raises no alarm", byAlarm, []edit{{"logkeeper/handover.go", "h.setKeptError(directory, fileErr)", ""}}},
		{"a copy ages before the start", byExpiry, []edit{{"logkeeper/service.go", "finishScan(nil, config.Runtime.Now())", "finishScan(nil, 0)"}}},
	})
	byFork := detectByTest("prunelog", "TestFetchDetectsAForkOfEqualSize")
	registerMutations("forked log", []mutation{
		{"only sizes are compared", byFork, []edit{{"prunelog/fetch.go", "listed.Digest == (record.Key{})", "true"}}},
		{"earlier files are not compared", byFork, []edit{{"prunelog/fetch.go", "!mayBeForked[id.chain] && ", ""}}},
		{"a branch replaces another", byFork, []edit{{"prunelog/fetch.go", "!bytes.Equal(other, content)", "other == nil"}}},
		{"a member lists no digest", detectByTest("logkeeper", "TestOwnListingHasTheDigestOfTheNewestFile"), []edit{{"logkeeper/service.go", "if len(files) > 0 {", "if false {"}}},
	})
	registerMutations("own log", []mutation{
		{"a zeroed tail is no loss", detectByTest("prunelog", "TestZeroedTailOfTheOpenLogIsALoss"), []edit{{"prunelog/loss.go", " || l.lacksLastMarker(current)", ""}}},
	})
}
