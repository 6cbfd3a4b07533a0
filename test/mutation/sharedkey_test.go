package mutation

func init() {
	registerMutations("sharedkey", []mutation{
		{"a key with two positions takes a lease", detectByTest("membership", "TestSecondPositionWaitsForTheEvictionOfTheFirst"), []edit{
			{"membership/lease.go", " || s.findOtherPosition() != nil", ""},
		}},
		{"a key with two positions keeps its lease", detectByTest("membership", "TestLeaseEndsOnLearningOfASecondPosition"), []edit{
			{"membership/merge.go", "s.findOtherPosition() == member", "false"},
		}},
		{"a node answers heartbeats for another position", detectByTest("membership", "TestSecondPositionWaitsForTheEvictionOfTheFirst"), []edit{
			{"membership/heartbeat.go", " && reply.Position == message.Peer.Position()", ""},
		}},
		{"a tombstone hides the present position of its key", detectByTest("membership", "TestSecondPositionWaitsForTheEvictionOfTheFirst"), []edit{
			{"membership/sharedkey.go", "(*identity.Member).IsPresent,", "func(m *identity.Member) bool { return !m.IsPresent() },"},
		}},
	})
}
