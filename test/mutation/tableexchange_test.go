package mutation

func init() {
	const directory = "protocol/membership/"
	const answer, comparison, batch = directory + "versiontree/answer.go", directory + "versiontree/comparison.go", directory + "gossip/batch.go"
	detectBy := func(name string) detector { return detectByTest("protocol/membership", name) }
	byTree := func(name string) detector { return detectByTest(directory+"versiontree", name) }
	replaced, whole := byTree("TestCompareReportsVersionsThatThePeerReplacesMeanwhile"), detectBy("TestRecordIsSentWholeOnlyIfItsReceiverNeedsThat")
	verified, repeated := detectBy("TestChangesAreVerifiedLikeRecords"), detectBy("TestCopyOfEveryTableIsNotRepeatedWhileAMemberFails")
	ownReplaced := detectBy("TestCompleteExchangeHasTheTombstonesOfRecordsThatTheNodeReplaces")
	forgotten := detectBy("TestExchangeIsIncompleteIfThePeerHasForgottenARequestedVersion")
	groupRecords := detectBy("TestGroupRecordsAreVerifiedAndLimited")
	registerMutations("table exchange", []mutation{
		{"a replaced version is left out", replaced, []edit{{answer, "reply.Versions = append(reply.Versions, changed)", ""}}},
		{"a changed subtree counts as compared", replaced, []edit{{comparison, "if reply.HasChanged {", "if false {"}}},
		{"a descent reads the node's later table", ownReplaced, []edit{{comparison, "c.buckets[bucket] == nil", "true"}}},
		{"the successor of an outgoing record is left out", ownReplaced, []edit{{directory + "exchange/run.go", "r.outgoing[index] = known", "r.outgoing[index] = member"}}},
		{"a forgotten own version counts as sent", ownReplaced, []edit{{directory + "exchange/run.go", "run.hasUnknownVersion = true", "continue"}}},
		{"a forgotten version counts as fetched", forgotten, []edit{{directory + "exchange/run.go", "r.hasUnknownVersion || reply.HasUnknownVersion", "r.hasUnknownVersion || false"}}},
		{"a forgotten whole record counts as fetched", forgotten, []edit{{directory + "exchange/run.go", " || whole.HasUnknownVersion", ""}}},
		{"a forgotten version counts as downloaded", forgotten, []edit{{directory + "exchange/download.go", " && !hasUnknownVersion.Load()", ""}}},
		{"a request repeats a subtree", byTree("TestRepeatedSubtreesAreRefused"), []edit{{answer, "subtree) >= 0", "subtree) > 0"}}},
		{"a peer widens the descent", byTree("TestCompareEndsAgainstAPeerThatAlwaysDiffers"), []edit{{comparison, "len(request.Subtrees) > maxSubtreeCount", "false"}}},
		{"a peer deepens the descent", byTree("TestCompareEndsAgainstAPeerThatAlwaysDiffers"), []edit{{comparison, "bitCount+childBitCount > maxBitCount", "bitCount > 200"}}},
		{"every exchange lists the buckets", detectBy("TestExchangeOfLargeTablesTakesBytesForTheDifferenceOnly"), []edit{{comparison, "attempt < maxDescentCount", "false"}}},
		{"an old node gets changes", whole, []edit{{"peer/wire/memberchange.go", "acceptsChanges && !isFirst", "!isFirst"}}},
		{"a change takes other addresses", whole, []edit{{"peer/wire/memberchange.go", " && computeOmittedDigest(known) == c.OmittedDigest", ""}}},
		{"an exchange drops an incomplete change", whole, []edit{{directory + "exchange/run.go", "; len(incomplete) == 0", "; len(incomplete) >= 0"}}},
		{"a push drops an incomplete change", whole, []edit{{directory + "pushhandler.go", "incomplete...)", "incomplete[:0]...)"}}},
		{"a page of changes has no limit", verified, []edit{{directory + "pushhandler.go", "+len(request.Changes)", ""}}},
		{"anyone can push changes", verified, []edit{{directory + "pushhandler.go", "if isMember {", "if isMember || true {"}}},
		{"a refused change is confirmed", verified, []edit{{directory + "pushhandler.go", " || len(request.Changes) > 0", ""}}},
		{"a nearby change waits", detectBy("TestDistantChangesShareABatch"), []edit{{batch, " || view.IsInNeighborhood(&member)", " || view == nil"}}},
		{"a forged change hides a valid one", detectBy("TestForgedChangeHidesNoValidOneInItsBatch"), []edit{{batch, "{latest, earlier}", "{latest, earlier[:0]}"}}},
		{"a forged change ends all offers", detectBy("TestForgedChangeRefusesOffersOnlyBriefly"), []edit{{batch, "(&member), refusedUntil)", "(&member), refusedUntil+1<<60)"}}},
		{"a batch has no limit", detectBy("TestFullBatchDefersNoFurtherChange"), []edit{{batch, "byteCount > maxBatchBytes", "false"}}},
		{"requested exchanges are not spaced", detectBy("TestRequestedExchangesAreSpacedAndTheLastOneRuns"), []edit{{directory + "exchange/spacing.go", "Runtime, spacing+", "Runtime, 0*spacing+"}}},
		{"a mismatch has no tombstone", detectByTest("testing/sim", "TestMismatchReplyCorrectsTheGroup"), []edit{
			{directory + "memberview/around.go", "slices.DeleteFunc(departed, ", "slices.DeleteFunc(departed[:0], "},
		}},
		{"group records have no limit", groupRecords, []edit{{directory + "exchange/mismatch.go", " || len(header.Changes) > wire.MaxGroupRecordCount", ""}}},
		{"every mismatch has records", detectBy("TestRepeatedMismatchesCarryRecordsOncePerInterval"), []edit{
			{directory + "exchange/mismatch.go", "now.Add(GroupRecordsInterval)", "now"},
		}},
		{"a mismatch stores an old tombstone", groupRecords, []edit{{directory + "exchange/mismatch.go", "known == nil || !known.IsPresent()", "known == nil"}}},
		{"a mismatch never starts an exchange", detectByTest("testing/sim", "TestMismatchReplyOfALaggingMemberStartsAnExchange"), []edit{
			{directory + "exchange/mismatch.go", "return hasGroup(e.node.RefreshView())", "return true"},
		}},
		{"each attempt copies every table again", repeated, []edit{{directory + "catchup/activations.go", "peer.Position(), true", "peer.Position(), false"}}},
	})
}
