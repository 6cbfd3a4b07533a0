# A crash at the upgrade revives distant evictions (open)

- **Found by** a model that did not write the code, in its test of the fix of [K109](k109-evicted-holder-behind-newcomers.md), which introduced it.
- **Symptom.** A network on aa26e3ce had grown from 7 founders to 30 members, and lost one. All nodes crashed, and started upgraded. All 29 kept `possible_loss`, and 23% of the unwritten keys got 503. A clean stop of all, and an upgrade of one node at a time, pass.
- **Cause.** The checkpoints of aa26e3ce cover no activation, so the search radius reaches evictions that they never had to cover.
- **Rejected, by reading.** Letting such a checkpoint bound the radius at the nearby members, until its cell is first complete. It has no evidence of when those members became active. After the checkpoint, a holder can have joined, received a record, been displaced and been evicted. A group that is restored from that time would answer 404, which is K109 again. A node cannot tell that restore from the crash.
- **Way out.** `revoke --accept-loss` for the members that the alarm names. The changelog's upgrade steps avoid the crash.
- **Test.** `TestKnownBugCrashAtTheUpgradeRevivesAnEviction`.
- **Second attempt, by reasoning.** The saved ledger could stand in: it has the cell as completed, with no former holder, and is saved with the table that has the tombstone. But it does not say that the cell was complete at that save.
  During a lapse a member of the group can be evicted and return, and its successor receive a record, be displaced and be evicted. A node that then pulls that tombstone and crashes saves the same ledger and table. It would answer 404 if the group had lost the record.
