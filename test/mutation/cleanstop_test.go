package mutation

func init() {
	const rules, witness, sealer = "rules/cleanstop/cleanstop.go", "rules/cleanstop/witness.go", "protocol/membership/cleanstop.go"
	byModel := func(faults string) detector { return detectByTest("rules/cleanstop", "TestEveryHistory/"+faults) }
	byDisk := func(name string) detector {
		return detectByTest("testing/sim", "TestOnlyTheLastSealedDiskIsIntact/"+name)
	}
	bySilence := func(name string) detector {
		return detectByTest("testing/sim", "TestSealedSilenceCountsOnlyForTheLatestDisk/"+name)
	}
	byLedger := detectByTest("rules/voting", "TestConfirmedRestartReportsWhatALapseDoes")
	byStop := detectByTest("testing/sim", "TestStoppedNodeNeitherVotesNorGrants")
	registerMutations("clean stop", []mutation{
		{"catalog is not flushed", detectByTest("testing/sim", "TestCleanStopCatalogsTheLastUpload"), []edit{
			{"server/node/node.go", "_ = n.store.FlushCatalog()", ""},
		}},
		{"the keys may differ", byModel("subject"), []edit{{rules, "keys != seal.Keys", "false"}}},
		{"one third confirms", byModel("subject"), []edit{{rules, "quorum.TwoThirds(", "quorum.OneThird("}}},
		{"one witness counts twice", byModel("subject"), []edit{{rules, " && !slices.Contains(t.confirmers, from.Position)", ""}}},
		{"a process in between is ignored", byModel("subject"), []edit{{witness, "lastID == claim.PredecessorID", "slices.Contains(earlierIDs, claim.PredecessorID)"}}},
		{"a witness confirms an unknown predecessor", byModel("witness"), []edit{{witness, "lastID == claim.EarlierID", "true"}}},
		{"a process after the earlier one is ignored", byModel("subject"), []edit{{witness, "lastID == claim.EarlierID", "slices.Contains(earlierIDs, claim.EarlierID)"}}},
		{"a witness that knows no process confirms", byModel("witness"), []edit{{witness, "== 0 {\n\t\treturn TestimonyNone", "== 0 {\nreturn TestimonyConfirms"}}},
		{"a witness has not heard its own panel", byModel("witness"), []edit{{rules, " || t.leasedRoundCount == 0", ""}}},
		{"a refuted witness keeps its knowledge", byModel("witness"), []edit{{rules, "nil, false, t.witness.selectOwn()", "nil, false, t.witness"}}},
		{"a seal passes on unconfirmed knowledge", byModel("witness"), []edit{{rules, "\tif t.IsPending() {", "\tif false {"}}},
		{"an early stop passes on knowledge without its claim", byModel("restarting witness"), []edit{
			{rules, "seal := *t.claim\n", "seal := *t.claim\nseal.ProcessID = processID\n"},
		}},
		{"a claim with intermediate processes hides all", byModel("early stops and subject"), []edit{
			{witness, "subject.removeProcess(intermediateID)", "subject.removeProcess(intermediateID)\nif len(subject.ProcessIDs) > 1 {\nsubject.removeProcess(subject.ProcessIDs[len(subject.ProcessIDs)-1])\n}"},
		}},
		{"an early stop seals its suspicion", byDisk("early stop"), []edit{{sealer, "ledger.ConfirmSeal()\n", "\n"}}},
		{"no heartbeats follow the growth of panels", detectByTest("testing/sim", "TestCleanRestartAfterAJoinRaisesNoAlarm"), []edit{
			{sealer, "previous.ActiveCount > quorum.PanelSize", "previous.ActiveCount > quorum.PanelSize || true"},
		}},
		{"sealed silence replaces the wait for earlier grants", bySilence("clean restart"), []edit{{"rules/lease/holder.go", "h.LeaseDuration*16/15", "h.LeaseDuration/2"}}},
		{"sealed silence outlasts a heartbeat", bySilence("heartbeat after the restart"), []edit{
			{"protocol/membership/grantor.go", "known.LastHeardAt, known.SealedSilence = now, 0", "known.LastHeardAt = now"},
		}},
		{"sealed silence of a restored disk counts", bySilence("backup from before a grant"), []edit{{"protocol/membership/lease.go", " || !l.sealer.restarts.IsConfirmed()", ""}}},
		{"a displaced witness remembers", byModel("panel"), []edit{{rules, " || !isOnPanel(known.Position)", ""}}},
		{"a witness remembers although its panel has grown", byModel("panel"), []edit{{rules, "panelSize > t.witness.PanelSize", "false"}}},
		{"a witness without a lease confirms", byModel("eviction"), []edit{{rules, "!hasLease || ", ""}}},
		{"a returner confirms", byModel("eviction"), []edit{{rules, " && slices.Contains(t.claim.Panel, from)", ""}}},
		{"a refutation is ignored", detectByTest("rules/cleanstop", "TestOneRefutationOutweighsAQuorum"), []edit{{rules, "\t\tt.DropClaim()\n", ""}}},
		{"the seal outlasts a start", byDisk("crash before the first heartbeat"), []edit{{"protocol/membership/statefile/stopmarker.go", "RetryWithReserve(f.Remove)", "RetryWithReserve(func() error { return nil })"}}},
		{"a witness inherits from any disk", byModel("snapshots"), []edit{{rules, "t.claim = &seal; isLatest", "t.claim = &seal; true"}}},
		{"any boot marker counts", detectByTest("testing/sim", "TestSnapshotsOfOneCleanStopDoNotHideAStoppedHolder"), []edit{
			{sealer, "slices.Contains(removedStamps, marker.BootStamp)", `len(removedStamps) > 0 && !slices.Contains(removedStamps, "")`},
		}},
		{"the boot marker outlasts a start", detectByTest("testing/sim", "TestSnapshotsAfterACrashDoNotHideAStoppedHolder"), []edit{
			{"protocol/membership/statefile/stopmarker.go", "m.fs.Remove(name) == nil && ", ""},
		}},
		{"a copied table has a seal", detectByTest("testing/sim", "TestCopiesOfOneCleanStopDoNotHideAStoppedHolder"), []edit{
			{sealer, " && isSealed(s.state.TableFile)", ""},
		}},
		{"a copied founder has a first seal", detectByTest("testing/sim", "TestCopiesOfNewFoundersDoNotHideAStoppedHolder"), []edit{
			{sealer, " && isSealed(s.state.FirstStartFile)", ""},
		}},
		{"the store is not compared", byDisk("older store"), []edit{{"server/node/stop.go", "hash.Write(page[index].Key[:])", "_ = index"}}},
		{"no start is clean", byDisk("clean stop"), []edit{{sealer, "localState.Ledger.ConfirmSeal()", ""}}},
		{"a stopped node takes a lease", byStop, []edit{{"protocol/membership/lease.go", "\tif l.sealer.isStopped {", "\tif false {"}}},
		{"a stopped node grants", byStop, []edit{{"protocol/membership/grantor.go", " && !g.sealer.isStopped", ""}}},
		{"the seal omits suspect keys", byLedger, []edit{{"rules/voting/seal.go", "Suspect: l.suspect.Add(lacking...)", "Suspect: lacking"}}},
		{"the seal omits outside holders", byLedger, []edit{{"rules/voting/seal.go", "l.AddFormerHolder(holder.Tenure, holder.Keys, expiresAt)", "_ = holder"}}},
		{"the seal omits entrants", byLedger, []edit{{"rules/voting/seal.go", "l.AddEntrant(known.Position, known.Keys)", "_ = known"}}},
		{"the seal omits incomplete exits", byLedger, []edit{{"rules/voting/seal.go", "l.incompleteExits = sealed.IncompleteExits", ""}}},
		{"a confirmation undoes an expiry", byLedger, []edit{{"rules/voting/seal.go", "l.sealed != nil && len(keys) > 0", "false"}}},
		{"a confirmation undoes a later loss", byLedger, []edit{{"rules/voting/ledger.go", "\tl.sealed = nil\n", ""}}},
		{"an earlier process does not refute a first start", detectByTest("rules/cleanstop", "TestAnyEarlierProcessRefutesAFirstStart"), []edit{
			{"rules/cleanstop/witness.go", " || claim.PredecessorID == firstStartID", ""},
		}},
		{"a founder has no first seal", detectByTest("testing/sim", "TestFounderThatNeverStartsRaisesNoAlarm"), []edit{
			{"protocol/membership/cleanstop.go", "state.Authority == nil && ", "false && "},
		}},
	})
}
