# Retirement during a partition lets one side evict lease holders

- **Found by** reading each use of tombstones. The model of retirement has one cell and no leases, so it could not find this.
- **Cause.** A signer without the subject's heartbeat is a witness if it ranks in the subject's panel among all members, evicted ones included (`buildVote`).
  Once those evictions are retired, every replacement passes as a witness, and they evict a cut-off member that still has a lease from its old panel.
- **Effect.** Both sides vote. It takes a partition that outlasts an eviction and two snapshots, which a registrar signs at most daily.
- **Fix.** Once a marker exists, such a signer is no witness by itself. That alone keeps newcomers from evicting a lost member in an aged network.
  So signers that had the heartbeat also report how many evictions the subject has missed. With 3 such counts, each missed eviction displaces at most one of the other signers, and the rest are witnesses.
- **Test.** `TestRetirementDuringPartitionDoesNotSplitTheNetwork`, `TestNewcomersEvictALostMemberInAnAgedNetwork`.
- **A signer could lack the snapshot.** An emptied node gets a lease before its statements and tombstones, and nothing made it wait for them. It is now a witness by its rank only once most of its panel has had the same of both: `TestSignerWithoutTheSnapshotIsNoWitness`, `TestSignerWithoutTheTombstonesIsNoWitness`.
- **Hidden grants.** They omit the newcomers among the counted witnesses. That is sound only because 3 counts imply no missed revocation: `TestCountedWitnessesLeaveNoHiddenGrant`, `TestOnlyASignerWithoutAMissedRevocationCountsEvictions`.
