package mutation

func init() {
	const set, comparison = "protocol/replica/unfetchable.go", "protocol/replication/comparison/reconcile.go"
	byAlarm := detectByTest("testing/sim", "TestDamagedFailedUploadRaisesNoAlarm")
	registerMutations("damagedupload", []mutation{
		{"an incomplete comparison resolves its keys", detectByTest("testing/sim", "TestUnfetchableSavedRecordKeepsItsCellSuspect"), []edit{
			{comparison, "verdict.Outcome == voting.OutcomeComplete && !c.fetcher.isStopped()", "!c.fetcher.isStopped()"},
		}},
		{"no key is resolved", byAlarm, []edit{{set, "s.keys[key] = true", "s.keys[key] = false"}}},
		{"resolved keys fill a summary", byAlarm, []edit{{set, "MaxReportedUnfetchableCount-1-len(unresolved)", "MaxReportedUnfetchableCount-len(unresolved)"}}},
		{"the periodic check ignores unfetchable keys", detectByTest("testing/sim", "TestUnfetchableKeyIsForgottenWithItsLastCopy"), []edit{
			{"protocol/replication/comparison/agreement.go", "len(s.Unfetchable.List(cell.Range)) > 0", "false"},
		}},
	})
}
