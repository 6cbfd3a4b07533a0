package mutation

func init() {
	registerMutations("gatewaycontent", []mutation{
		{"an entity trusts its blocksizes", detectByTest("storage/tree", "TestEntityCARHasItsRangeWhateverTheBlockSizes"), []edit{
			{"storage/tree/carexport.go", "checkBlockSizes(block.id, metadata, len(links)) != nil", "len(metadata.GetBlocksizes()) > len(links)"},
		}},
		{"the rule for a directory leaves its entries readable", detectByTest("server/denylist", "TestRules"), []edit{
			{"server/denylist/list.go", "isAncestor && rule.isDenied", "isAncestor && false"},
		}},
	})
}
