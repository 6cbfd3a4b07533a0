package mutation

func init() {
	registerMutations("tombstone", []mutation{
		{"a newcomer gets no tombstones", detectByTest("protocol/membership", "TestNewcomerPullsEveryTombstone"), []edit{
			{"protocol/membership/catchup/tombstonepull.go", "pull.comparePrefix(0, 0) && pull.fetchMissing()", "true"},
		}},
		{"an old table revives members", detectByTest("testing/sim", "TestOldTableRevivesNobody"), []edit{
			{"protocol/membership/catchup/tombstonepull.go", "pull.comparePrefix(0, 0) && pull.fetchMissing()", "true"},
		}},
		{"newcomers probe no evicted member", detectByTest("testing/sim", "TestRestartOfNewcomersWithAnOldTombstoneRaisesNoAlarm"), []edit{
			{"protocol/membership/catchup/tombstonepull.go", "pull.comparePrefix(0, 0) && pull.fetchMissing()", "true"},
		}},
		{"newcomers know of no evicted holder", detectByTest("testing/sim", "TestNewcomersRememberAnEvictedHolder"), []edit{
			{"protocol/membership/catchup/tombstonepull.go", "pull.comparePrefix(0, 0) && pull.fetchMissing()", "true"},
		}},
		{"old evictions are a newcomer's former holders", detectByTest("protocol/membership", "TestNewcomerPullsEveryTombstone"), []edit{
			{"protocol/membership/publish.go", "b.departures = b.departures[:last]", ""},
		}},
		{"one peer's word is enough for an old eviction", detectByTest("protocol/membership", "TestOldEvictionNeedsThePanel"), []edit{
			{"protocol/membership/catchup/tombstonepull.go", "p.selectConfirmedEvictions(unverified)", "unverified"},
		}},
		{"anyone can push the records of others", detectByTest("protocol/membership", "TestNonMemberAddsOnlyItsOwnRecord"), []edit{
			{"protocol/membership/merge.go", "\tif !isPresent() {", "if false {"},
		}},
	})
}
