package mutation

func init() {
	registerMutations("damage status", []mutation{
		{"a report lacks the cause", detectByTest("testing/sim", "TestSurveyNamesTheCauseOfCellsThatNoMemberBlocks"), []edit{
			{"server/monitor/probe.go", "SummarizeUnattributedCells(status.BlockedCells)", "SummarizeUnattributedCells(nil)"},
		}},
		{"a report has local paths", detectByTest("server/health", "TestUnattributedCellsReportTheirMainReasonWithoutPaths"), []edit{
			{"server/health/blocked.go", `strings.Cut(cell.Reason, ": ")`, `strings.Cut(cell.Reason, "\n")`},
		}},
	})
}
