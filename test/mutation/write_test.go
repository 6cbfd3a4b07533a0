package mutation

import "github.com/fenwick-commons/fenwick/internal/sim"

func init() {
	registerMutations("write", []mutation{
		{"no fsync before a receipt", detectByCheck(sim.CheckDurableReceipt), []edit{
			{"store/writer.go", "err = w.disk.sync(w.file)", "err = nil"},
		}},
		{"write quorum 4", detectByCheck(sim.CheckWriteQuorum), []edit{
			{"quorum/quorum.go", "Write = 5", "Write = 4"},
		}},
		{"no view recheck after the fsync", detectByTest("sim", "TestVoteIsCheckedAfterDiskAccess/receipt, group changes"), []edit{
			{"replication/write.go", "standing = s.Membership.GetStanding()", ""},
		}},
		{"no hash check before a receipt", detectByTest("sim", "TestReceiptNeedsMatchingHash"), []edit{
			{"replication/write.go", "record.ComputeKey(data) != header.Key", "false"},
		}},
		{"no verification of forwarded receipts", detectByTest("sim", "TestForwardedReceiptsNeedValidSignatures/invalid"), []edit{
			{"replication/write.go", "member.Certificate.PublicKey.Verify(message, candidates[index].Signature)", "message != nil"},
		}},
		{"vote without a lease", detectByTest("sim", "TestVotePreconditions/lease"), []edit{
			{"membership/standing.go", "s.HasLease(now) && s.Ledger.GetState(keys).MayVote()", "s.Ledger.GetState(keys).MayVote()"},
		}},
	})
}
