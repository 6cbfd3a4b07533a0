package mutation

func init() {
	const checks, requests, run, node, processes = "lab/scale/report/checks.go", "lab/scale/report/requests.go", "lab/scale/report/run.go", "lab/scale/node.go", "lab/scale/processes.go"
	detectByVerdict := detectByTest("lab/scale/report", "TestEachFaultMakesTheRunVoid")
	detectBetweenRuns := detectByTest("lab/scale", "TestExitsAndEvictionsBetweenRunsAreViolations")
	registerMutations("scale", []mutation{
		{"a machine may be missing", detectByVerdict, []edit{{run, "missing = append(missing, host)", "_ = host"}}},
		{"a machine may end early", detectByVerdict, []edit{{run, "source.isComplete(current.lastEnd)", "source.isComplete(current.end)"}}},
		{"a machine's violations are ignored", detectByVerdict, []edit{{run, "len(violations) > 0", "len(violations) > 9"}}},
		{"evictions are ignored", detectByVerdict, []edit{{run, "count > 0", "count < 0"}}},
		{"reads may be slow", detectByVerdict, []edit{{requests, "worstLatency > bound", "worstLatency > 9*bound"}}},
		{"reads after the first machine's end may be slow", detectByVerdict, []edit{{requests, "sumRequests(kind, 0, current.lastEnd)", "sumRequests(kind, 0, current.end)"}}},
		{"all requests may fail", detectByVerdict, []edit{{requests, "maxFailedFraction = 0.5", "maxFailedFraction = 1"}}},
		{"no request needs to be judged", detectByVerdict, []edit{{requests, "steadyCount == 0", "steadyCount < 0"}}},
		{"two absent members explain a failed read", detectByVerdict, []edit{{requests, "> quorum.MaxMissing", ">= quorum.MaxMissing"}}},
		{"evicted members explain a failed read", detectByVerdict, []edit{{requests, "(isSpare || stoppedAt >= 0)", "isSpare"}}},
		{"a replica may be missing", detectByVerdict, []edit{{checks, "scarceCount > 0", "scarceCount < 0"}}},
		{"surplus may remain", detectByVerdict, []edit{{checks, "excessCount > 0", "excessCount < 0"}}},
		{"no copy needs to be tracked", detectByVerdict, []edit{{checks, "counts[results.TrackedCopyCount] == 0", "counts[results.TrackedCopyCount] < 0"}}},
		{"a repetition undoes a wrong answer", detectByVerdict, []edit{{checks, "else if file.Outcome.HasWrongAnswer", "else if false"}}},
		{"a resumed node prolongs a repair", detectByTest("lab/scale/report", "TestResumedNodesAreNoPartOfARepair"), []edit{
			{"lab/scale/report/phases.go", "results.StateDown|results.StatePaused, from-resumptionDelay", "results.StateDown, from-resumptionDelay"},
		}},
		{"a restart explains any later eviction", detectByTest("lab/scale", "TestARestartExplainsNoReturnAfterALease"), []edit{{node, "&& !status.LacksLease", "&& false"}}},
		{"a node may exit between runs", detectBetweenRuns, []edit{{processes, "node.PID == 0 && isHostUp", "node.PID < 0 && isHostUp"}}},
		{"a node may be evicted between runs", detectBetweenRuns, []edit{{processes, "count > 0", "count < 0"}}},
	})
}
