package mutation

func init() {
	const groups, parse, notarized = "storage/networklog/groups.go", "storage/networklog/parse.go", "storage/prunelog/notarized.go"
	byAudit := detectByTest("storage/prunelog", "TestVerifyNotarizedLog")
	registerMutations("notaries", []mutation{
		{"stale checkpoint is verified", byAudit, []edit{{groups, "l.checkpoints[newestIndex+1].Time < earliestTime", "false"}}},
		{"an old view is verified", byAudit, []edit{{groups, "max(l.checkpoints[newestIndex].Time, earliestTime)", "l.checkpoints[newestIndex].Time"}}},
		{"departed member is verified", byAudit, []edit{{groups, "!l.members[position].mayCount(proved)", "false"}}},
		{"undated prover is accused", byAudit, []edit{{groups, "len(cited) < len(batch.Proofs) ||", ""}}},
		{"stopped notary accuses", byAudit, []edit{{groups, "|| observed.end < proved.end", ""}}},
		{"newest checkpoint accuses", byAudit, []edit{{groups, "slices.Min(cited)", "newestIndex"}}},
		{"tree hash is ignored", byAudit, []edit{{parse, "|| checkpoint.Root != tree.computeRoot()", ""}}},
		{"anyone is a notary", byAudit, []edit{{parse, "!isAppointed(network, first.id.Notary, first.delegation)", "false"}}},
		{"withheld log counts as lost", byAudit, []edit{{notarized, "&& !isPresent:", "|| isPresent:"}}},
		{"lost head is not repeated", detectByTest("testing/sim", "TestWithheldLogFailsAFirstAudit"), []edit{
			{"server/notary/reporter.go", "&& !last.isRecorded", "&& false"},
		}},
		{"verifier ignores the group at the decision", detectByTest("storage/prunelog", "TestVerifyTamperedLog/prover replaced before the decision"), []edit{
			{"storage/prunelog/outcome.go", "proofs = proof.SelectByGroup(proofs, group)", ""},
		}},
		{"changed group is not logged", detectByTest("protocol/prune", "TestSelectDeletions"), []edit{
			{"protocol/prune/commit.go", "hasDeletion = true", ""},
		}},
	})
}
