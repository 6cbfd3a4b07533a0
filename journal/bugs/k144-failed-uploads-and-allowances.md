# K144: failed uploads got an unmodified node refused for a day

- **Found by** two models that did not write the code, with `failed_uploads_use_allowance.py`.
- **Cause.** The entry node refunded every failed write, while the up to 4 members that had stored it sampled it as new. Nothing slowed the clients, so the holders' estimate passed their limits. Those records were also repaired to 7 copies, and a repetition was free, so they escaped the allowance.
- **Fix.** Failed and unfinished writes draw on a failure budget of 1/8 of the allowance. Beyond it, the node sends a record only if 5 of its group answer, and refunds a failure only if no member has the record. Holders then see at most 9/8 of an allowance, and refuse from 1.5.
- **Not built.** Charging every failure lets an outage of others use the allowance. Asking the group before every write costs 7 handshakes in a large network, where a write needs 1. Holders cannot ignore records with under 5 copies, since a modified node would store all its data so.
- **Cost.** Beyond the budget a write takes 7 more small calls, and a failure that members have stored counts, as when 3 of a group are full. A restart renews the budget.
- **Test.** `TestFailedWritesStayBelowTheHoldersLimit`, with a mutation.
