package mutation

func init() {
	registerMutations("deadline", []mutation{
		{"a deferred member adopts no deadline", detectByTest("testing/sim", "TestSuccessorOfASuccessorKeepsTheDeadline"), []edit{
			{"protocol/replication/repair/deferral.go", "s.Membership.ShortenDeferral(keys, delay)", ""},
		}},
		{"a second eviction restarts the deadline", detectByTest("protocol/replication/comparison", "TestOnlyAnInactiveMemberPassesItsDeadlineOn"), []edit{
			{"protocol/replication/comparison/deadlines.go", "repairAt = min(repairAt, known.repairAt)", "_ = known"},
		}},
		{"a finished repair passes its deadline on", detectByTest("testing/sim", "TestFinishedRepairPassesNoDeadlineOn"), []edit{
			{"protocol/replication/comparison/deadlines.go", " && !isActive(other.position)", ""},
		}},
		{"a deferred cell ignores a growing deficit", detectByTest("testing/sim", "TestDeferredMemberFindsAWriteWithoutAHint"), []edit{
			{"rules/voting/deferral.go", "case p.HasMissedWrite:", "case false:"},
		}},
		{"a blocked newcomer is due", detectByTest("testing/sim", "TestBlockedNewcomerJustifiesNoDeferral"), []edit{
			{"protocol/replication/comparison/summary.go", "answer.IsJoinBlocked = s.Alarms.IsJoinBlocked(localState)", ""},
		}},
		{"refused uploads are fetched as repairs", detectByTest("testing/sim", "TestRefusedUploadsStayOutOfTheRepairSpace"), []edit{
			{"protocol/replication/comparison/refused.go", "return size > 0 &&", "return false &&"},
		}},
	})
}
