package mutation

func init() {
	const signer, collector, verifier = "protocol/attest/signer.go", "protocol/attest/collector.go", "core/receipt/verify.go"
	detectInGateway := func(testName string) detector { return detectByTest("server/gateway", testName) }
	detectInVerifier := func(caseName string) detector { return detectByTest("core/receipt", "TestVerifyRecord/"+caseName) }
	registerMutations("public", []mutation{
		{"a holder signs in another group", detectByTest("testing/sim", "TestAttestationIsCheckedAfterDiskAccess/group changes"), []edit{
			{signer, "; !isSameGroup {", "; !isSameGroup && false {"},
		}},
		{"a holder signs without a lease", detectByTest("testing/sim", "TestAttestationIsCheckedAfterDiskAccess/lease expires"), []edit{
			{signer, "if !localState.MayGiveReceipt(", "if false && !localState.MayGiveReceipt("},
		}},
		{"a holder signs on a failed disk", detectByTest("testing/sim", "TestVoteNeedsWorkingDevice/attestation"), []edit{
			{signer, "diskCheck.Finish() != nil", "false && diskCheck.Finish() != nil"},
		}},
		{"a holder signs during its own audit", detectByTest("testing/sim", "TestAuditIsCheckedAtDeletion/pruner attests"), []edit{
			{signer, "s.config.CancelAudits(request.Keys...)", ""},
		}},
		{"a wrong size enters a receipt", detectByTest("testing/sim", "TestAttestationNeedsAWriteQuorumOfHolders/holders lie"), []edit{
			{collector, " || other.size != candidate.size", " || candidate.size > 1<<30"},
		}},
		{"a wrong signature enters a receipt", detectByTest("testing/sim", "TestAttestationNeedsAWriteQuorumOfHolders/holders lie"), []edit{
			{collector, "case !reply.Peer.Certificate", "case false && !reply.Peer.Certificate"},
		}},
		{"a signer counts twice", detectInVerifier("repeated signer"), []edit{{verifier, "slices.Contains(publicKeys, known.publicKey)", "false"}}},
		{"a stolen key counts", detectInVerifier("two stolen keys"), []edit{{verifier, "if !known.isExcluded", "if true"}}},
		{"the earliest signer dates a receipt", detectInVerifier("unchanged"), []edit{{verifier, "times[quorum.Write-1]", "times[0]"}}},
		{"a tree's receipt may omit links", detectByTest("cli/archive", "TestReceiptOfTreeCoversEveryBlock"), []edit{
			{"core/receipt/file.go", "record.ComputeKey(item.block) != key", "item.Size > 1<<30"},
		}},
		{"a default nginx is a client on loopback", detectInGateway("TestHTTP10IsNoLoopbackClient"), []edit{
			{"server/gateway/access.go", "!r.ProtoAtLeast(1, 1) || ", ""},
		}},
		{"a tunnel writes without a token", detectInGateway("TestTunnelNeedsAToken"), []edit{
			{"server/gateway/access.go", "!p.trustsLocalUsers && ", "false && "},
		}},
		{"any listener gets the node's token", detectByTest("cli/operator", "TestOtherListenerGetsNoToken"), []edit{
			{"cli/operator/localtoken.go", "if !hmac.Equal(", "if false && !hmac.Equal("},
		}},
		{"a proof holds for every connection", detectByTest("cli/operator", "TestOtherListenerGetsNoToken"), []edit{
			{"server/tokens/proof.go", "challenge, clientAddress, serverAddress)\n", "challenge, \"\", \"\")\n"},
		}},
		{"a missing list of tokens opens the gateway", detectInGateway("TestNamedToken"), []edit{
			{"server/tokens/registry.go", "nil, hasListExisted, nil", "nil, hasListExisted && false, nil"},
		}},
		{"an upload skips the denylist", detectInGateway("TestDenylistAppliesToEveryRoute"), []edit{
			{"server/gateway/uploads.go", "g.node.checkKey(key)", "error(nil)"},
		}},
	})
}
