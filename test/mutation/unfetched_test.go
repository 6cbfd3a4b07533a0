package mutation

func init() {
	detectByFetch := detectByTest("cli/logaudit", "TestFetchAllListsTheMembersThatItDidNotFetch")
	registerMutations("unfetched", []mutation{
		{"a silent member is not listed", detectByFetch, []edit{{"cli/logaudit/fetchall.go", "(!node.hasOwnCopy() || isUnanswered(err))", "isUnanswered(err)"}}},
		{"an earlier list stays", detectByFetch, []edit{{"cli/logaudit/fetchall.go", "return os.RemoveAll(path)", "return nil"}}},
		{"a member that was not fetched is accused", detectByNotarizedLog(), []edit{
			{"storage/prunelog/withheld.go", "if n.options.isUnfetched[position] {", "if false {"},
		}},
	})
}
