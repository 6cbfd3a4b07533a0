package mutation

import "github.com/fenwick-commons/fenwick/internal/testing/sim"

func init() {
	registerMutations("write", []mutation{
		{"no fsync before a receipt", detectByCheck(sim.CheckDurableReceipt), []edit{
			{"storage/store/segment/writer.go", "err = w.Disk.Sync(w.File)", "err = nil"},
		}},
		{"write quorum 4", detectByCheck(sim.CheckWriteQuorum), []edit{
			{"core/quorum/quorum.go", "Write = 5", "Write = 4"},
		}},
		{"no view recheck after the fsync", detectByTest("testing/sim", "TestVoteIsCheckedAfterDiskAccess/receipt, group changes"), []edit{
			{"protocol/replica/write.go", "status, creditBytes := s.storeClientRecords(",
				"localState := s.Membership.GetLocalState()\n_, isSameGroup := localState.MatchGroup(record.Span(header.Key), header.Group)\nstatus, creditBytes := s.storeClientRecords("},
			{"protocol/replica/write.go", "status = s.decideReceipt(header.Key, header.Group)",
				"if !isSameGroup || !localState.MayGiveReceipt(s.Runtime.Now(), record.Span(header.Key)) { status = wire.StatusNotVoting }"},
		}},
		{"no hash check before a receipt", detectByTest("testing/sim", "TestReceiptNeedsMatchingHash"), []edit{
			{"protocol/replica/write.go", "record.ComputeKey(data) != header.Key", "false"},
		}},
		{"no verification of forwarded receipts", detectByTest("testing/sim", "TestForwardedReceiptsNeedValidTags/invalid"), []edit{
			{"protocol/coordinator/forward.go", "s.Authenticator.VerifyTag(member.Certificate.PublicKey, message, candidates[index].Tag)", "message != nil"},
		}},
		{"a tag is valid in both directions", detectByTest("core/pairwise", "TestTagBindsAuthorVerifierAndMessage"), []edit{
			{"core/pairwise/pairwise.go", "[][]byte{author[:], verifier[:], message}", "[][]byte{message}"},
		}},
		{"vote without a lease", detectByTest("testing/sim", "TestVotePreconditions/lease"), []edit{
			{"protocol/membership/localstate.go", "s.HasLease(now) && s.Ledger.GetState(keys).MayVote()", "s.Ledger.GetState(keys).MayVote()"},
		}},
	})
}
