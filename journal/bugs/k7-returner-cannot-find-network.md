# K7: an evicted member did not find the network

- **Found by** a tester, a model that did not write the code, at 42cce5c.
- **Symptom.** A returning member stayed isolated once all the peers that it knew had left.
- **Cause.** The member that precedes it offers it the table, but only if it has the tombstone, which newcomers never got.
- **Fix.** As for [K5](k5-old-table-revives-members.md).
- **Test.** `TestReturnerFindsANetworkOfNewcomers`.
- **Cost.** An evicted member that never returns is probed until it is revoked. A node still makes at most 4 probes per lease.
