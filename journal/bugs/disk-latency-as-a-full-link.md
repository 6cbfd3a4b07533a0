# Admission took disk latency for a full link

- **Found by** a tester, a model that did not write the code, at f30fe8d: with slow fsyncs and idle links, 83% of concurrent small uploads got 429.
- **Cause.** A copy counted as queued on the uplink until its receipt, so the measured rate was 2 MiB per fsync, and group commit never saw more than that. Forwarded writes and small reads had the same mistake.
  42cce5c ended the turn at the first receipt, which hid it only in groups with a fast disk.
- **Fix.** The transport reports a handler that has run for 100 ms, and its return. A reported copy has left the uplink. A reported read or forwarded write takes no room until its reply is ready.
  An attempt that a quorum is storing is extended instead of repeated, and [a backlog of 32 MiB for each member](hung-disks-block-other-groups.md) bounds the writes that wait for disks.
- **Test.** `TestLatencyIsNotMeasuredAsAFullLink`, `TestSlowHandlerIsReportedBeforeItsReply`. With an fsync of 1 s on 7 of 8 processes, one run each:

| Concurrent uploads | Saved by 42cce5c | 36f1e66 | With the fix |
| --- | --- | --- | --- |
| 500 of 60 kB | 58 | 47 | 500, in 7 s |
| 2,000 of 8 kB | 234 | 306 | 2,000, in 8 s |

- **Cost.** Two frame types and a flag in peer protocol 5, and a timer for each small request on its holder.
- **Rejected.** A ping behind the copy, which overtakes it in another lane. A window that grows with the reported disk time, which needs more rounds than a burst has.
- **Large reads** had the [same mistake](slow-disks-refuse-large-reads.md).
- **Not reproduced.** An earlier run had most of 1,200 concurrent small reads fail with 1 s per disk read. At 2ca5fc6, all succeeded in 4 runs, of 1,233 to 3,005 reads with 1 or 2 s.
