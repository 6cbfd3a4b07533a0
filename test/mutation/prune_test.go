package mutation

import "github.com/fenwick-commons/fenwick/internal/sim"

func init() {
	registerMutations("prune", []mutation{
		{"proof quorum 5", detectByCheck(sim.CheckProofQuorum), []edit{
			{"quorum/quorum.go", "Proof = 6", "Proof = 5"},
		}},
		// A digest of the bytes cannot be computed from the index, so the pruner is mutated to accept a digest of the key.
		{"proofs answered from the index", detectByCheck(sim.CheckPossession, "damaged records"), []edit{
			{"prune/prover.go", "held, digests = s.computeDigests(request.Nonce, request.Keys)", `
			held, digests = proof.NewBitmap(len(request.Keys)), make([]proof.Digest, len(request.Keys))
			for index, key := range request.Keys {
				if s.Store.Has(key) {
					held.Set(index)
					digests[index] = proof.NewDigester(request.Nonce).Compute(key[:])
				}
			}`},
			{"prune/prover.go", "digests[indexes[position]] = digest", "_, digests[indexes[position]] = digest, proof.NewDigester(nonce).Compute(keys[indexes[position]][:])"},
		}},
		{"no exclusion rule", detectByCheck(sim.CheckExclusion, "flapping member"), []edit{
			{"prune/guard.go", "entry.canceled.Set(index)", "_ = index"},
		}},
		{"no proof expiry", detectByCheck(sim.CheckProofAge, "pruner frozen after its proofs"), []edit{
			{"prune/audit.go", "age >= s.Network.ProofLifetime()", "false"},
		}},
		{"deletion before the log", detectByCheck(sim.CheckLoggedFirst), []edit{
			{"prune/audit.go", "err := reservation.AppendIntent(intent); err != nil", "err := error(nil); err != nil"},
			{"prune/audit.go", "err := reservation.AppendOutcome(", `if removal != nil {
				_ = removal.Commit()
			}
			_ = reservation.AppendIntent(intent)
			err := reservation.AppendOutcome(`},
		}},
		{"pruning switched off", detectByCheck(sim.CheckConvergence), []edit{
			{"node/node.go", "n.prune.Start()", ""},
		}},
		{"no group recheck at deletion", detectByTest("sim", "TestAuditIsCheckedAtDeletion/group changes"), []edit{
			{"prune/audit.go", "if !isSameGroup ||", "if false && !isSameGroup ||"},
		}},
		{"deletion of retained keys", detectByTest("sim", "TestAuditIsCheckedAtDeletion/pruner retains the key"), []edit{
			{"prune/audit.go", "len(standing.Retained.Intersect(span)) > 0", "false"},
		}},
		{"proof cancels no audit", detectByTest("sim", "TestAuditIsCheckedAtDeletion/pruner gives a proof"), []edit{
			{"prune/prover.go", "s.Guard.CancelAudits(request.Keys...)", ""},
		}},
		{"receipt cancels no audit", detectByTest("sim", "TestAuditIsCheckedAtDeletion/pruner gives a receipt"), []edit{
			{"replication/write.go", "s.CancelAudits(header.Key)", ""},
		}},
		{"no verification of proofs", detectByTest("sim", "TestDeletionNeedsSixValidProofs/invalid signature"), []edit{
			{"prune/round.go", "member.Certificate.PublicKey); err != nil", "member.Certificate.PublicKey); false && err != nil"},
		}},
		{"constant nonce", detectByTest("sim", "TestEachAuditDrawsNewNonce"), []edit{
			{"prune/audit.go", "s.Runtime.FillRandom(nonce[:])", ""},
		}},
		{"no recheck after the read for a proof", detectByTest("sim", "TestVoteIsCheckedAfterDiskAccess/proof, group changes"), []edit{
			{"prune/prover.go", "group, status := s.checkStanding(keys, request.Group)", "group, status := s.checkStanding(keys, request.Group)\nstatus = wire.StatusOK"},
		}},
	})
}
