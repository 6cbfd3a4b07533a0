package mutation

func init() {
	registerMutations("deadline", []mutation{
		{"a deferred member adopts no deadline", detectByTest("sim", "TestSuccessorOfASuccessorKeepsTheDeadline"), []edit{
			{"replication/deferral.go", "s.Membership.ShortenDeferral(deferred.cell.Range, delay)", ""},
		}},
		{"a second eviction restarts the deadline", detectByTest("replication", "TestOnlyAnInactiveMemberPassesItsDeadlineOn"), []edit{
			{"replication/deadlines.go", "repairAt = min(repairAt, known.repairAt)", "_ = known"},
		}},
		{"a finished repair passes its deadline on", detectByTest("sim", "TestFinishedRepairPassesNoDeadlineOn"), []edit{
			{"replication/deadlines.go", " && !isActive(other.position)", ""},
		}},
		{"a deferred cell ignores a growing deficit", detectByTest("sim", "TestDeferredMemberFindsAWriteWithoutAHint"), []edit{
			{"voting/deferral.go", "case p.HasMissedWrite:", "case false:"},
		}},
		{"a blocked newcomer is due", detectByTest("sim", "TestBlockedNewcomerJustifiesNoDeferral"), []edit{
			{"replication/summary.go", "answer.IsJoinBlocked = s.isJoinBlocked(standing)", ""},
		}},
		{"refused uploads are fetched as repairs", detectByTest("sim", "TestRefusedUploadsStayOutOfTheRepairSpace"), []edit{
			{"replication/refused.go", "return size > 0 &&", "return false &&"},
		}},
	})
}
