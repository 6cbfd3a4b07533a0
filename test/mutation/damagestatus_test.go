package mutation

func init() {
	const totals = "server/monitor/totals.go"
	byRestart := detectByTest("testing/sim", "TestCountOfReplacedCopiesOutlastsRestarts")
	registerMutations("damage status", []mutation{
		{"replaced copies are not saved", byRestart, []edit{{totals, "damage != t.savedDamage", "false"}}},
		{"a power loss drops the count", byRestart, []edit{{totals, "damageTotalsFile, damage, true)", "damageTotalsFile, damage, false)"}}},
		{"the store counts no replacement", byRestart, []edit{{"storage/store/catalog/copies.go", "c.replacedCount++", ""}}},
		{"a restart begins a new count", byRestart, []edit{{totals, "t.earlierDamage.ReplacedCount + replacedCount", "replacedCount"}}},
		{"a replacement is not fetched", byRestart, []edit{{"protocol/replication/scrub/replacement.go", "s.fetchedBytes.Add(int64(len(data)))", ""}}},
		{"a report lacks the cause", detectByTest("testing/sim", "TestSurveyNamesTheCauseOfCellsThatNoMemberBlocks"), []edit{
			{"server/monitor/probe.go", "SummarizeUnattributedCells(status.BlockedCells)", "SummarizeUnattributedCells(nil)"},
		}},
		{"a report has local paths", detectByTest("server/health", "TestUnattributedCellsReportTheirMainReasonWithoutPaths"), []edit{
			{"server/health/blocked.go", `strings.Cut(cell.Reason, ": ")`, `strings.Cut(cell.Reason, "\n")`},
		}},
	})
}
