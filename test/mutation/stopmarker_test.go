package mutation

func init() {
	const statefile, file = "protocol/membership/statefile", "protocol/membership/statefile/stopmarker.go"
	detectByChange := func(name string) detector {
		return detectByTest(statefile, "TestStopMarkerOutlastsOnlyAChangeOfOwnerOrMode/"+name)
	}
	detectByOtherUser := detectByTest(statefile, "TestBootMarkerWorksBesideThatOfAnotherUser")
	registerMutations("stopmarker", []mutation{
		{"a chown voids the seal", detectByChange("chown"), []edit{{file, `m.originStamp != "" &&`, "false &&"}}},
		{"a restored marker is valid", detectByChange("restore in place"), []edit{{file, "o.file, sealed)", "sealed)"}}},
		{"a linked marker is valid", detectByChange("restore of hard links"), []edit{{file, "o.directory, o.file,", "o.file,"}}},
		{"a marker that is linked back is valid", detectByChange("files linked back"), []edit{
			{file, "file.ModificationTime, file.Size = 0, 0", "file.ModificationTime, file.Size, file.LinkCount = 0, 0, 0"},
			{file, "o.file, sealed)", "o.file, sealed.Inode)"},
		}},
		{"a marker that is moved back is valid", detectByChange("files moved back"), []edit{{file, "o.directory, o.file,", "o.directory.Inode, o.file,"}}},
		{"a start leaves the marker's links", detectByTest(statefile, "TestStartVoidsTheHardLinksOfAStopMarker"), []edit{{file, "origin.LinkCount > 1", "origin.LinkCount > 9"}}},
		{"a modified file is sealed", detectByChange("overwritten sealed file"), []edit{{file, "o.file, sealed)", "o.file, sealed.Inode, sealed.BirthTime, sealed.Size)"}}},
		{"a replaced file is sealed", detectByChange("replaced sealed file"), []edit{{file, "o.file, sealed)", "o.file, sealed.ModificationTime, sealed.Size)"}}},
		{"another user's marker blocks a new one", detectByOtherUser, []edit{{file, "name = temporaryName", `name = ""`}}},
		{"a start leaves the markers under other names", detectByOtherUser, []edit{{file, "strings.HasPrefix(name, m.name)", "name == m.name"}}},
	})
}
