package mutation

func init() {
	registerMutations("keptcopies", []mutation{
		{"copy without a manifest passes", detectByTest("cli/logaudit", "TestCopyWithoutManifestFailsTheFetch"), []edit{
			{"cli/logaudit/fetchall.go", "errors.Join(err, ErrNoManifest)", "err"},
		}},
		{"copies share a directory", detectByTest("server/logkeeper", "TestForkedLogsAreStoredSeparatelyInOrderOfLeave"), []edit{
			{"server/logkeeper/service.go", "if log.ID != (record.Key{}) {", "if false {"},
		}},
		{"damaged copy is passed on first", detectByTest("server/logkeeper", "TestIntactCopyIsPassedOnFirst"), []edit{
			{"server/logkeeper/handover.go", "case h.isIntact[log]:", "case false:"},
		}},
		{"copy without its manifest is listed", detectByTest("server/logkeeper", "TestCopyThatLostItsManifestIsNotListed"), []edit{
			{"server/logkeeper/manifest.go", "!hasID || len(files) == 0", "len(files) >= 0"},
		}},
		{"read error ends the transfer", detectByTest("testing/sim", "TestUnreadableLogFileBlocksNoOtherFile"), []edit{
			{"server/logkeeper/handover.go", "io.ErrUnexpectedEOF)))\n\t\t\t\tbreak", "io.ErrUnexpectedEOF)))\n\t\t\t\treturn nil, readErr"},
		}},
		{"earlier leave passes as the last", detectByTest("cli/logaudit", "TestFetchAllComparesCopiesWithManifests"), []edit{
			{"cli/logaudit/assembledlog.go", "l.lastLeave.incarnation >= l.node.marker.incarnation", "true"},
		}},
		{"digests are ignored", detectByTest("cli/logaudit", "TestFetchAllComparesCopiesWithManifests"), []edit{
			{"cli/logaudit/assembledlog.go", "record.ComputeKey(content[:expected.Size]) == expected.Digest", "true"},
		}},
		{"earlier manifests are ignored", detectByTest("cli/logaudit", "TestFetchAllComparesCopiesWithManifests"), []edit{
			{"cli/logaudit/assembledlog.go", "= selectRequiredFiles(announced, latest)", "= selectRequiredFiles(latest, latest)"},
		}},
		{"torn tail counts as intact", detectByTest("cli/logaudit", "TestFetchAllComparesCopiesWithManifests"), []edit{
			{"cli/logaudit/assembledlog.go", "best.IsIntact && best.ValidSize == len(content)", "best.IsIntact"},
		}},
		{"unlisted leaver is ignored", detectByTest("cli/logaudit", "TestMirrorRecordsStateOfUnlistedNode"), []edit{
			{"cli/logaudit/fetchall.go", "hasLeft: earlier.kind != markerExcluded", "hasLeft: false"},
		}},
		{"failed download leaves a gap", detectByTest("cli/logaudit", "TestFailedDownloadFromEarlierLeaveLeavesNoGap"), []edit{
			{"cli/logaudit/fetch.go", "errors.Is(err, errPredecessorsSkipped)", "false"},
		}},
		{"unmounted log is empty", detectByTest("server/logkeeper", "TestUnmountedLogIsNotListedAsEmpty"), []edit{
			{"server/logkeeper/service.go", "listErr != nil || slices.Contains(current, name)", "listErr != nil && slices.Contains(current, name)"},
		}},
		{"errors of evicted members are ignored", detectByTest("cli/logaudit", "TestEvictedMemberWithFailedDiskIsReported"), []edit{
			{"cli/logaudit/fetchall.go", "&& isUnanswered(err)", "&& err != nil"},
		}},
	})
}
