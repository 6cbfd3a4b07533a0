package mutation

func init() {
	registerMutations("departing node", []mutation{
		{"an outdated table cancels a leave", detectByTest("sim", "TestOutdatedTableCancelsNoLeave"), []edit{
			{"node/leave.go", "!n.membership.SyncWithPanel()", "false"},
		}},
		{"a revoked node keeps its loss alarm", detectByTest("sim", "TestRevocationClearsTheOwnLossAlarm"), []edit{
			{"replication/handover.go", "{alarmPossibleLoss, ", "{"},
		}},
		{"the hand-over alarm follows the revoked state", detectByTest("sim", "TestFirstRevokedStatusHasTheHandOverAlarm"), []edit{
			{"replication/service.go", "stats.Alarms = append(stats.Alarms, handOverText)", ""},
		}},
	})
}
