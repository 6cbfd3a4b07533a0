package mutation

func init() {
	registerMutations("keptcopies", []mutation{
		{"truncated copy without a manifest passes", detectByTest("storage/prunelog", "TestTruncatedCopyWithoutManifestIsIncomplete"), []edit{
			{"storage/prunelog/fetchall.go", "err = remote.checkLastFile()", ""},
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
		{"earlier leave passes as the last", detectByTest("storage/prunelog", "TestFetchAllComparesCopiesWithManifests"), []edit{
			{"storage/prunelog/networklog.go", "l.lastLeave.incarnation >= l.node.marker.incarnation", "true"},
		}},
		{"digests are ignored", detectByTest("storage/prunelog", "TestFetchAllComparesCopiesWithManifests"), []edit{
			{"storage/prunelog/networklog.go", "record.ComputeKey(content[:expected.Size]) == expected.Digest", "true"},
		}},
		{"earlier manifests are ignored", detectByTest("storage/prunelog", "TestFetchAllComparesCopiesWithManifests"), []edit{
			{"storage/prunelog/networklog.go", "= selectRequiredFiles(announced, latest)", "= selectRequiredFiles(latest, latest)"},
		}},
		{"torn tail counts as intact", detectByTest("storage/prunelog", "TestFetchAllComparesCopiesWithManifests"), []edit{
			{"storage/prunelog/networklog.go", "best != nil && best.validSize == best.size", "best != nil"},
		}},
		{"unlisted leaver is ignored", detectByTest("storage/prunelog", "TestMirrorRecordsStateOfUnlistedNode"), []edit{
			{"storage/prunelog/fetchall.go", "hasLeft: earlier.kind != markerExcluded", "hasLeft: false"},
		}},
		{"failed download leaves a gap", detectByTest("storage/prunelog", "TestFailedDownloadFromEarlierLeaveLeavesNoGap"), []edit{
			{"storage/prunelog/fetch.go", "errors.Is(err, errPredecessorsSkipped)", "false"},
		}},
		{"unmounted log is empty", detectByTest("server/logkeeper", "TestUnmountedLogIsNotListedAsEmpty"), []edit{
			{"server/logkeeper/service.go", "listErr != nil || slices.Contains(current, name)", "listErr != nil && slices.Contains(current, name)"},
		}},
		{"errors of evicted members are ignored", detectByTest("storage/prunelog", "TestEvictedMemberWithFailedDiskIsReported"), []edit{
			{"storage/prunelog/fetchall.go", "&& isUnanswered(err)", "&& err != nil"},
		}},
	})
}
