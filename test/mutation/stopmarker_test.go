package mutation

func init() {
	const statefile, file = "protocol/membership/statefile", "protocol/membership/statefile/stopmarker.go"
	detectByChange := func(name string) detector {
		return detectByTest(statefile, "TestStopMarkerOutlastsOnlyAChangeOfOwnerOrMode/"+name)
	}
	detectByOtherUser := detectByTest(statefile, "TestBootMarkerWorksBesideThatOfAnotherUser")
	registerMutations("stopmarker", []mutation{
		{"a chown voids the seal", detectByChange("chown"), []edit{{file, `m.originStamp != "" &&`, "false &&"}}},
		{"a restored marker is valid", detectByChange("restore in place"), []edit{{file, "marker.Inode, marker.BirthTime, ", ""}}},
		{"a linked marker is valid", detectByChange("restore of hard links"), []edit{{file, "directory.Inode, directory.BirthTime, ", "directory.Size&0, "}}},
		{"a modified file is sealed", detectByChange("overwritten sealed file"), []edit{{file, ", sealed.ModificationTime", ""}}},
		{"a replaced file is sealed", detectByChange("replaced sealed file"), []edit{{file, "sealed.Inode, sealed.BirthTime, ", ""}}},
		{"another user's marker blocks a new one", detectByOtherUser, []edit{{file, "name = temporaryName", `name = ""`}}},
		{"a start leaves the markers under other names", detectByOtherUser, []edit{{file, "strings.HasPrefix(name, m.name)", "name == m.name"}}},
	})
}
