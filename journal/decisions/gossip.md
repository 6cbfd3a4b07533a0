# Gossip with 32 rings

## Problem

Every member received each record about 6 times, and a reach of 32 to 112 ranges would have added 2 to 8 KB to it. The budget is 30 kbit/s per node, at 40,000 members and 5% churn per hour.

| Change | Before | After | Source |
| --- | --- | --- | --- |
| Relays offer 8-byte IDs, and send what is requested | 4,907 bytes per record and member | 961, in 12.4 messages instead of 11.2 | `TestRelayedRecordReachesEachMemberAboutOnce`, 100 members |
| Bounds are rounded inward to 16 bits of a range's width, and their padding is omitted | 69 bytes per range | 10 to 14 | The encoding |
| A digest mismatch starts an exchange once in 3 ms per member | About 37 kbit/s | About 4 | Calculated for 20 differing buckets |
| A return has 4 steps at 40,000 members, not 32 | 33 records | 5 | `TestJoinStepCount` |

By calculation, an hour then has 900 returns of 5 records, 100 joins of 42 and 1,000 evictions of 2.1 KB. That is 24 kbit/s of payload each way, and 28 with the exchanges.
TCP and TLS framing would add about 10. No network of that size was run.

The price of 4 steps is that pruning starts after a quarter of a returner's fetch, and at most a lease duration. Benchmarks of 80 nodes have 32 steps, and so overlap more.

Not built: records without their certificate, which is 330 of 450 bytes, and steps as differences. Both need a receiver that has the previous record.

## Views

`BenchmarkWideView`, 40,000 members on 32 rings, a quarter of them joining, on a busy machine:

| View | Time | Allocated |
| --- | --- | --- |
| Without a shared index, as at a start | 342 ms | 28 MB |
| After a newcomer's first record | 38 ms | 26 MB |
| After any other change | 24 ms | 8 MB |

Distant changes share one view per 2 s.
