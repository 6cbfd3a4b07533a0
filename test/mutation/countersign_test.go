package mutation

func init() {
	const notary, verifier, file = "protocol/attest/notary.go", "core/receipt/verify.go", "core/receipt/file.go"
	detectInNotary := detectByTest("testing/sim", "TestNotaryCountersignsOnlyAWriteQuorumOfTheGroup")
	detectInVerifier := detectByTest("core/receipt", "TestCountersignaturesDecideWhetherAReceiptIsNotarized")
	registerMutations("countersign", []mutation{
		{"a notary signs for 4 holders", detectInNotary, []edit{{notary, "receipts.IsSaved()", "receipts.IsQuorum(receipts.CountReceipts() + 1)"}}},
		{"a notary signs without a lease", detectInNotary, []edit{{notary, "case !localState.HasLease(", "case false && !localState.HasLease("}}},
		{"a receipt needs no notary", detectInVerifier, []edit{{file, "item.NotaryCount == 0", "item.NotaryCount < 0"}}},
		{"any member is a notary", detectInVerifier, []edit{{verifier, " && slices.Contains(v.notaries, next.Notary)", ""}}},
		{"a revoked notary counts", detectInVerifier, []edit{{"core/identity/notaries.go", "return IsNotaryRevoked(network, key)", "return false"}}},
		{"a signer outside the group replaces a stolen key", detectInVerifier, []edit{{verifier, "uint8(next.GroupSigners&counted)", "uint8(next.GroupSigners)"}}},
		{"the holders date a notarized receipt", detectInVerifier, []edit{{verifier, "max(verdict.SavedBy.Unix(),", "min(verdict.SavedBy.Unix(),"}}},
		{"a countersignature is not verified", detectInVerifier, []edit{{verifier, "if !claim.Verify(", "if false && !claim.Verify("}}},
		{"a raw block hides the content of its key", detectByTest("cli/archive", "TestReceiptOfATreeWithAFileThatEqualsADirectoryBlock"), []edit{
			{file, "cmp.Compare(len(f.Records[index].block), len(item.block))", "-1"},
		}},
		{"only the first root is verified", detectByTest("cli/archive", "TestEveryKindOfRootGetsAReceipt"), []edit{
			{file, "document.OtherRoots...)", "[]string{}...)"},
		}},
	})
}
