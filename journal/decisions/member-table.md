# A table of 40,000 members

`go test ./internal/membership -run '^$' -bench Wide`: 40,000 members, a quarter of them joining, and 100,000 tombstones with 14 votes, which is 4 days of the real churn.
Signature checks are left out. The capacity model expects 10 member records per second. One run each, at a load average of about 50.

| Operation | Before | After | Change |
| --- | --- | --- | --- |
| One membership event | 13.9 ms, 14 MB allocated | 0.71 ms, 0.3 MB | Distant changes are batched; panels walk the existing ring |
| Building a view | 10 ms | 14 ms | None; it also skips the tombstones now |
| Answering a heartbeat | 0.6 µs | 0.8 µs | None |
| Answering a table exchange with 5 differing buckets | 54 ms | 2.5 ms | Entries are kept per bucket |
| Listing the members | 207 ms | 0.17 ms | Entries are kept sorted |
| Saving | 3.7 s, 182 MB | 0.42 s, 21 MB | Archive |
| Starting | 50 s | 0.43 s | Archive; loading was quadratic in the evictions |
| Memory of the tombstones | 200 MiB | 35 MiB | Archive |
| Memory of the live members | 30 MiB | 31 MiB | None |

**Batched views.** An incremental ring would still copy 3.5 MB per event, and a persistent tree would slow every lookup. A view that lags is already legal, since gossip lags.
Only changes near the node must not be skipped, because losing a range even briefly requires a new reconciliation. So those within 21 active members are published at once, and the
rest after 2 s. An entry node with a stale view gets a mismatch, and the exchange that follows publishes at once. Networks of up to 43 members never defer, so the simulator
hardly exercises this; a unit test and `bench churn` do.

**Tombstones.** 30 days are 0.7 to 1.3 million, or 1.5 to 2.7 GB of memory at the measured 2 KB each.

| Option | Verdict |
| --- | --- |
| Drop the votes after a day | About 650 bytes each by estimate, and every save still writes them all. |
| Keep only position and incarnation | Rejects a stale record, but cannot correct the node that sent it, which needs the signed one. |
| Keep a day, and discard an older saved table at a start | After a long outage of the whole network, nodes would take leases with partial tables. A wall clock would decide safety. |
| Immutable files of 4,096 tombstones, with a 12-byte slot each in memory | Chosen. 30 days are 9 to 16 MB of slots by calculation. A file is read only for a record whose position the table lacks. |

The 35 MiB that remain are the newest 5,792 tombstones and, by inference, the maps that the benchmark grew before its first save.

Not solved:

- A save still rewrites the whole table, 21 MB at least every 5 minutes.
- A newcomer has no old tombstones. A node that returns with a very old table can give it dead members, until an exchange with an older node corrects them.
- The authority counts the latest 1,000 certificates as live members when it balances positions, even if a gateway's table lacks them.
