# Size of an audit, and how many members it challenges

An audit has a fixed cost: its messages, signatures and fsyncs. A larger batch spreads that cost, but holds a prover longer and loses more work when it fails.

`fenwick bench prune --records 60000 --tuning LINES`, commit d29c460, dedicated 32-core VM, about 110,000 deletions of 4 KiB. **One run each**, of 1 to 2 s.
Three identical runs at full size differed by 5% per CPU-second. The hashing roofline is about 45,000 deletions per CPU-second.

| `prune.batch_count` | Challenged first | Audits | Time, s | Deletions per CPU-second | Bytes proved per byte freed |
| --- | --- | --- | --- | --- | --- |
| 32 | 6 | 3,466 | 1.67 | 5,250 | 6.07 |
| 256 | 6 | 460 | 1.17 | 14,000 | 6.26 |
| **2,048** (8 MiB) | **6** | 68 | 0.92 | 25,200 | 6.17 |
| 8,192, with `prune.batch_bytes` of 32 MiB | 6 | 32 | 0.82 | 28,200 | 6.01 |
| 2,048 | 7 (`prune.challenge_all=true`) | 68 | 0.99 | 22,200 | 7.00 |

The rows imply about 5 ms of CPU per audit over all nodes. Batches of 256 or fewer miss the target of 15,000.

The default stays at 2,048 records or 8 MiB. Four times that gains 12%, and makes each job that a read can queue behind four times as long. This benchmark has no reads, so that cost was not measured.

Challenging six members first gains 14% per CPU-second. It costs a delay when one of the six is late, which is why `challenge_all` remains for networks whose members often stall.
