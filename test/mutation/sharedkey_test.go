package mutation

func init() {
	registerMutations("sharedkey", []mutation{
		{"a key with two positions takes a lease", detectByTest("protocol/membership", "TestSecondPositionWaitsForTheEvictionOfTheFirst"), []edit{
			{"protocol/membership/lease.go", " || l.directory.findOtherPosition() != nil", ""},
		}},
		{"a key with two positions keeps its lease", detectByTest("protocol/membership", "TestLeaseEndsOnLearningOfASecondPosition"), []edit{
			{"protocol/membership/merge.go", "m.directory.findOtherPosition() == member", "false"},
		}},
		{"a node answers heartbeats for another position", detectByTest("protocol/membership", "TestSecondPositionWaitsForTheEvictionOfTheFirst"), []edit{
			{"protocol/membership/heartbeat.go", " && reply.Position == message.Peer.Position()", ""},
		}},
		{"a tombstone hides the present position of its key", detectByTest("protocol/membership", "TestSecondPositionWaitsForTheEvictionOfTheFirst"), []edit{
			{"protocol/membership/membertable/sharedkey.go", "member.IsPresent() && !sender.IsPresent()", "!member.IsPresent() && sender.IsPresent()"},
		}},
	})
}
