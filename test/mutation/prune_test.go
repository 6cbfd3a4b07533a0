package mutation

import "github.com/fenwick-commons/fenwick/internal/testing/sim"

func init() {
	registerMutations("prune", []mutation{
		{"proof quorum 5", detectByCheck(sim.CheckProofQuorum), []edit{
			{"core/quorum/quorum.go", "Proof = 6", "Proof = 5"},
		}},
		// A digest of the bytes cannot be computed from the index, so the pruner is mutated to accept a digest of the key.
		{"proofs answered from the index", detectByCheck(sim.CheckPossession, "damaged records"), []edit{
			{"protocol/prune/prover.go", "content := proof.Challenge{", `
			for index, key := range challenge.Keys {
				if count, _ := s.Store.CountRange(record.Span(key)); count > 0 {
					challenge.result.setDigest(index, proof.NewDigester(challenge.Nonce).Compute(key[:]))
				}
			}
			content := proof.Challenge{`},
			{"protocol/prune/prover.go", "result.setDigest(resultIndexes", "digest = proof.NewDigester(job.nonce).Compute(keys[index][:])\nresult.setDigest(resultIndexes"},
		}},
		{"no exclusion rule", detectByCheck(sim.CheckExclusion, "flapping member"), []edit{
			{"protocol/prune/auditregistry.go", "entry.canceled.Set(index)", "_ = index"},
		}},
		{"no proof expiry", detectByCheck(sim.CheckProofAge, "pruner frozen after its proofs"), []edit{
			{"protocol/prune/commit.go", "c.age >= c.proofLifetime", "false"},
		}},
		{"deletion before the log", detectByCheck(sim.CheckLoggedFirst), []edit{
			{"protocol/prune/commit.go", "err := reservation.AppendIntent(intent); err != nil", "err := error(nil); err != nil"},
			{"protocol/prune/commit.go", "err := reservation.AppendOutcome(", `if removal != nil {
				_ = removal.Commit()
			}
			_ = reservation.AppendIntent(intent)
			err := reservation.AppendOutcome(`},
		}},
		{"pruning switched off", detectByCheck(sim.CheckConvergence), []edit{
			{"server/node/node.go", "n.prune.Start()", ""},
		}},
		{"no group recheck at deletion", detectByTest("testing/sim", "TestAuditIsCheckedAtDeletion/a prover leaves the group"), []edit{
			{"protocol/prune/commit.go", "proof.SelectByGroup(c.proofs, cell.Group)", "c.proofs"},
		}},
		{"deletion of retained keys", detectByTest("testing/sim", "TestAuditIsCheckedAtDeletion/pruner retains the key"), []edit{
			{"protocol/prune/commit.go", " && !c.retained.Contains(c.keys[index])", ""},
		}},
		{"proof cancels no audit", detectByTest("testing/sim", "TestAuditIsCheckedAtDeletion/pruner gives a proof"), []edit{
			{"protocol/prune/prover.go", "s.AuditRegistry.CancelAudits(keys...)", ""},
		}},
		{"receipt cancels no audit", detectByTest("testing/sim", "TestAuditIsCheckedAtDeletion/pruner gives a receipt"), []edit{
			{"protocol/replica/write.go", "s.CancelAudits(keys...)\n\tcreditBytes,", "creditBytes,"},
		}},
		{"no verification of proofs", detectByTest("testing/sim", "TestDeletionNeedsSixValidProofs/invalid signature"), []edit{
			{"protocol/prune/round.go", "member.Certificate.PublicKey) == nil", "member.Certificate.PublicKey) == nil || true"},
		}},
		{"blocked surplus is proved on every pass", detectByTest("protocol/prune", "TestBlockedSurplusIsNotReadAgain"), []edit{
			{"protocol/prune/audit.go", "if !current.needsInventory {", "if true {"},
		}},
		{"audit waits for its slowest member", detectByTest("protocol/prune", "TestAuditDoesNotWaitForOneMember"), []edit{
			{"protocol/prune/plan.go", "spares[0].getDelay() < maxDelay", "false"},
		}},
		{"audit starts although its syncs outlast the proofs", detectByTest("protocol/prune", "TestAuditStartsOnlyIfItsSyncsFitTheProofLifetime"), []edit{
			{"protocol/prune/scheduler.go", "surveyed.getQuorumTime((*prover).getSyncTime) >= service.getRoundTimeout()", "false"},
		}},
		{"constant nonce", detectByTest("testing/sim", "TestEachAuditDrawsNewNonce"), []edit{
			{"protocol/prune/prepared.go", "s.Runtime.FillRandom(nonce[:])", ""},
		}},
		{"reused prepared nonce", detectByTest("protocol/prune", "TestPreparedNonceServesOneAudit"), []edit{
			{"protocol/prune/audit.go", "s.prepared.takeAudit(", "s.prepared.findAudit("},
		}},
		{"no recheck after the read for a proof", detectByTest("testing/sim", "TestVoteIsCheckedAfterDiskAccess/proof, voter leaves the group"), []edit{
			{"protocol/prune/prover.go", "status := s.checkVote(localState, keys);", "status := wire.StatusOK; keys.IsValid() &&"},
		}},
	})
}
