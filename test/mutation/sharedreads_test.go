package mutation

func init() {
	const sharingTest = "TestReadServesOnlyEarlierChallenges/"
	registerMutations("shared reads", []mutation{
		{"read serves a later challenge", detectByTest("protocol/prune", sharingTest+"challenge during the read"), []edit{
			{"protocol/prune/prover.go", "range recipients {", "range append(recipients, s.sharedReads.waiting...) {"},
		}},
		{"cached read serves a challenge", detectByTest("protocol/prune", sharingTest+"own digests serve no proof"), []edit{
			{"protocol/prune/prover.go", "s.meterChunks(addProgress, computeDigests)", `s.meterChunks(addProgress, func(indexes []int, contents [][]byte) {
				computeDigests(indexes, contents)
				for _, recipient := range s.sharedReads.listRecipients(keys) {
					s.sharedReads.shareRecords(recipient, keys, indexes, contents)
				}
			})`},
		}},
		{"prover reads the page cache", detectByTest("protocol/prune", "TestOnlyOwnDigestsUseThePageCache"), []edit{
			{"protocol/prune/prover.go", "s.Store.ReadChunks(", "s.Store.ReadCachedChunks("},
		}},
	})
}
