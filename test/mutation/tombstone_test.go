package mutation

func init() {
	registerMutations("tombstone", []mutation{
		{"a newcomer gets no tombstones", detectByTest("membership", "TestNewcomerPullsEveryTombstone"), []edit{
			{"membership/heartbeat.go", "s.startTombstonePull(tombstoneSources)", "_ = tombstoneSources"},
		}},
		{"an old table revives members", detectByTest("sim", "TestOldTableRevivesNobody"), []edit{
			{"membership/heartbeat.go", "s.startTombstonePull(tombstoneSources)", "_ = tombstoneSources"},
		}},
		{"newcomers probe no evicted member", detectByTest("sim", "TestReturnerFindsANetworkOfNewcomers"), []edit{
			{"membership/heartbeat.go", "s.startTombstonePull(tombstoneSources)", "_ = tombstoneSources"},
		}},
		{"newcomers know of no evicted holder", detectByTest("sim", "TestNewcomersRememberAnEvictedHolder"), []edit{
			{"membership/heartbeat.go", "s.startTombstonePull(tombstoneSources)", "_ = tombstoneSources"},
		}},
		{"old evictions are a newcomer's former holders", detectByTest("membership", "TestNewcomerPullsEveryTombstone"), []edit{
			{"membership/merge.go", "s.departures[:departureCount]", "s.departures[:max(departureCount, len(s.departures))]"},
		}},
		{"a node with a history disregards a pulled eviction", detectByTest("membership", "TestCatchUpPostponesThePull"), []edit{
			{"membership/merge.go", " && !s.GetStanding().Ledger.HasHistory()", ""},
		}},
		{"tombstones are pulled during a catch-up", detectByTest("membership", "TestCatchUpPostponesThePull"), []edit{
			{"membership/tombstonepull.go", " && s.GetStanding().Ledger.IsHistoryCurrent()", ""},
		}},
		{"one peer's word is enough for an old eviction", detectByTest("membership", "TestOldEvictionNeedsThePanel"), []edit{
			{"membership/tombstonepull.go", "s.selectConfirmedEvictions(unverified)", "unverified"},
		}},
		{"the digest leaves the archive out", detectByTest("membership", "TestArchivedTombstonesLastAndAreServed"), []edit{
			{"membership/persist.go", "newTombstoneIndex(archived)", "newTombstoneIndex(archived[:0])"},
		}},
		{"a nearby eviction is archived", detectByTest("membership", "TestNearbyEvictionsAreNotArchived"), []edit{
			{"membership/tombstones.go", "return !known.hasLeft &&", "return false &&"},
		}},
		{"anyone can push the records of others", detectByTest("membership", "TestNonMemberAddsOnlyItsOwnRecord"), []edit{
			{"membership/merge.go", "\tif !isPresent() {", "if false {"},
		}},
	})
}
