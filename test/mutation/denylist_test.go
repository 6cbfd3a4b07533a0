package mutation

func init() {
	const file = "server/denylist/file.go"
	detectInDenylist := func(testName string) detector { return detectByTest("server/denylist", testName) }
	registerMutations("denylist", []mutation{
		{"a version that has just been read lifts rules", detectInDenylist("TestRewriteLiftsNoRule"), []edit{{file, " && age >= completionDelay", ""}}},
		{"a file with a writer is complete", detectInDenylist("TestIsComplete"), []edit{{file, "writers == writersAbsent &&", "writers != writersUnknown &&"}}},
		{"a rewrite lifts a recent rule", detectInDenylist("TestRewriteLiftsNoRule"), []edit{{file, "rules.current, rules.superseded}", "rules.current}"}}},
		{"the change time is ignored", detectInDenylist("TestEditWithSameSizeAndTimeIsLoaded"), []edit{{file, "status.Ctim}", "status.Mtim}"}}},
		{"a CAR file ignores path rules", detectByTest("server/gateway", "TestCARHasNoWithheldPath"), []edit{
			{"storage/tree/carexport.go", "pathChecker{check: s.CheckPath}", "pathChecker{}"},
		}},
	})
}
