package mutation

func init() {
	registerMutations("departing node", []mutation{
		{"an outdated table cancels a leave", detectByTest("testing/sim", "TestOutdatedTableCancelsNoLeave"), []edit{
			{"server/node/leave.go", "!n.membership.SyncWithPanel()", "false"},
		}},
		{"a revoked node keeps its loss alarm", detectByTest("testing/sim", "TestRevocationClearsTheOwnLossAlarm"), []edit{
			{"protocol/replication/handover/handover.go", "{alarm.KindPossibleLoss, ", "{"},
		}},
		{"the hand-over alarm follows the revoked state", detectByTest("testing/sim", "TestFirstRevokedStatusHasTheHandOverAlarm"), []edit{
			{"protocol/replication/alarm/alarm.go", "texts = append(texts, HandOverText)", ""},
		}},
	})
}
