package mutation

func init() {
	registerMutations("keptcopies", []mutation{
		{"truncated copy without a manifest passes", detectByTest("prunelog", "TestTruncatedCopyWithoutManifestIsIncomplete"), []edit{
			{"prunelog/fetchall.go", "err = remote.checkLastFile()", ""},
		}},
		{"copies share a directory", detectByTest("logkeeper", "TestForkedLogsAreStoredSeparatelyInOrderOfLeave"), []edit{
			{"logkeeper/service.go", "if log.ID != (record.Key{}) {", "if false {"},
		}},
		{"damaged copy is passed on first", detectByTest("logkeeper", "TestIntactCopyIsPassedOnFirst"), []edit{
			{"logkeeper/handover.go", "case h.isIntact[log]:", "case false:"},
		}},
		{"copy without its manifest is listed", detectByTest("logkeeper", "TestCopyThatLostItsManifestIsNotListed"), []edit{
			{"logkeeper/manifest.go", "!hasID || len(files) == 0", "len(files) >= 0"},
		}},
		{"read error ends the transfer", detectByTest("sim", "TestUnreadableLogFileBlocksNoOtherFile"), []edit{
			{"logkeeper/handover.go", "io.ErrUnexpectedEOF)))\n\t\t\t\tbreak", "io.ErrUnexpectedEOF)))\n\t\t\t\treturn nil, readErr"},
		}},
		{"earlier leave passes as the last", detectByTest("prunelog", "TestFetchAllComparesCopiesWithManifests"), []edit{
			{"prunelog/networklog.go", "l.lastLeave.incarnation >= l.node.marker.incarnation", "true"},
		}},
		{"digests are ignored", detectByTest("prunelog", "TestFetchAllComparesCopiesWithManifests"), []edit{
			{"prunelog/networklog.go", "record.ComputeKey(content[:expected.Size]) == expected.Digest", "true"},
		}},
		{"earlier manifests are ignored", detectByTest("prunelog", "TestFetchAllComparesCopiesWithManifests"), []edit{
			{"prunelog/networklog.go", "= selectRequiredFiles(announced, latest)", "= selectRequiredFiles(latest, latest)"},
		}},
		{"torn tail counts as intact", detectByTest("prunelog", "TestFetchAllComparesCopiesWithManifests"), []edit{
			{"prunelog/networklog.go", "best != nil && best.validSize == best.size", "best != nil"},
		}},
		{"unlisted leaver is ignored", detectByTest("prunelog", "TestMirrorRecordsStateOfUnlistedNode"), []edit{
			{"prunelog/fetchall.go", "hasLeft: earlier.kind != markerExcluded", "hasLeft: false"},
		}},
		{"failed download leaves a gap", detectByTest("prunelog", "TestFailedDownloadFromEarlierLeaveLeavesNoGap"), []edit{
			{"prunelog/fetch.go", "errors.Is(err, errPredecessorsSkipped)", "false"},
		}},
		{"unmounted log is empty", detectByTest("logkeeper", "TestUnmountedLogIsNotListedAsEmpty"), []edit{
			{"logkeeper/service.go", "listErr != nil || slices.Contains(current, name)", "listErr != nil && slices.Contains(current, name)"},
		}},
		{"errors of evicted members are ignored", detectByTest("prunelog", "TestEvictedMemberWithFailedDiskIsReported"), []edit{
			{"prunelog/fetchall.go", "&& isUnanswered(err)", "&& err != nil"},
		}},
	})
}
