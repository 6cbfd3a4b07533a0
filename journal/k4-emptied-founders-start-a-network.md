# K4: founders with replaced disks started a network of their own

- **Found by** a tester, a model that did not write the code, at 42cce5c.
- **Symptom.** Seven founders that returned together with empty disks completed every cell by rule 3, and answered 404 for records with 7 copies.
- **Cause.** An empty disk looked like the first start of the network.
- **Fix.** `fenwick init` writes `first-start` with the new public key, and the node removes it when it saves the table of its first lease. Without it, an empty disk has a lost table, as in [K3](k3-damaged-tables-start-a-network.md).
- **Rejected.** Waiting for a probe before the first lease: it delays every new network, and fails behind a partition.
- **Test.** `TestEmptiedFoundersGiveNoAbsentVote`, `TestFoundersWithLostTablesStartNoNetwork`.
- **Cost.** Founders that an earlier release has initialized, and that have never run, need the file written by hand. Founders that are all restored from snapshots of the network's first days still cannot tell, until a member probes them.
