# K4: founders with replaced disks started a network of their own

- **Found by** a tester, a model that did not write the code, at 42cce5c.
- **Symptom.** Seven founders that returned together with empty disks completed every cell by rule 3, and answered 404 for records with 7 copies.
- **Cause.** An empty disk looked like the first start of the network.
- **Fix.** `fenwick init` writes `first-start` with the new public key, and the node removes it when it saves its table, just before its first lease. Without it, an empty disk has a lost table, as in [K3](k3-damaged-tables-start-a-network.md).
- **Rejected.** Waiting for a probe before the first lease: it delays every new network, and fails behind a partition.
- **A bug of the first fix.** It saved the table up to a second after that lease. Simulator seeds then cut the power and emptied 3 of 8 founders within that second, and the other 5 were new again: too few for a lease, and no source of a table. A recovered table had the same gap (`TestRecoveredTableIsSavedBeforeTheLease`).
- **A gap in the first fix**, which a tester found: one founder with a table from the first days passed it on to 6 emptied ones. A source without a lease now counts only among over a third of the panel.
- **Test.** `TestFirstLeaseFollowsTheSaveOfTheTable`, `TestEmptiedFoundersGiveNoAbsentVote`, `TestFoundersWithLostTablesStartNoNetwork`.
- **Cost.** Founders that an earlier release has initialized, and that have never run, need the file written by hand. Founders that are all restored from snapshots of the network's first days still cannot tell, until a member probes them.
