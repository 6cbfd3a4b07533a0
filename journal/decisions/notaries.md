# Notaries

## Problem

A prune log showed that 6 admitted keys had signed, but not that they were the nearest members, or when. And after a member removed its log, a first audit saw 1,288 of 1,584 deletions and said "valid".
[docs/prune-log.md](../../docs/prune-log.md) has the design. *T* is the departure timeout. Options without a measurement were rejected by reasoning.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| One log per notary, or many | A new file and Merkle tree at each start, each day and after a lapse, which begins with the whole table | One continuous tree needs recovery, makes an honest restore look like a fork, and cannot expire. Entries for lapses became unnecessary. The price is that a deletion at the end of a log needs another notary, and that a notary can drop a whole log, which makes deletions unverified and hides its heads from a first audit. |
| Joining members | May count, and never must | Logging each reach, at about 3 kB for 4 steps of 1,000 joins an hour, would take about 290 MB a day. So a group that leaves out a joining node is verified. |
| Heads | 28 bytes, attested by the notary | With the member's signature and certificate, about 200 bytes, up to 1.1 GB a day. A notary can falsify the table by omission anyway. |
| Time of a deletion | After the cited checkpoint, and before the first head that includes it | The checkpoint alone has no upper bound: provers could cite a stopped notary's last one for ever, and an honest side of a partition would be contradicted by a table that it had changed. |
| Views | Each member is judged by itself over a period | Replaying the notary's views fails when provers see two changes in the other order. |
| Deletions just before an audit | Listing a member's log makes it report its head | Otherwise those of the last *T* are unverified, and `--strict` never passes after recent pruning. |
| Checkpoints | On a change, and once more after *T* | Periodic ones cost every idle member 3 signature checks per period. Without the extra one, nothing after the last change could be contradicted. |
| Durability of a head | The member repeats it unless it sees a later checkpoint of the same log | A reply after the fsync would hold about 10,000 requests open at 40,000 members. |
| A present member with an empty disk | Fails the audit, and is named | It cannot be told from one that has removed its log. |

Contradiction is deliberately harder than verification: it takes the oldest cited checkpoint, needs one from every prover, and needs the omitted member unchanged to the end of the log.

## Measurements

On 3 cores of a shared and busy machine.

| Measurement | Result | Target |
| --- | --- | --- |
| `BenchmarkRecordDay`: 40,000 members on 32 rings that each report every 10 minutes | 184 MB and 5 s of CPU a day, without network and disk | 200 MB, 5% of a core |
| `BenchmarkVerifyGroups`: 262,144 deletions, including the load of 3 logs of 40,000 members | 418,000/s in batches of 2,048, and 148,000/s in batches of 64 | 500,000/s on 8 cores |
| `fenwick bench churn --nodes 40 --records 8000 --idle 0 --duration 75s --hour 30s --churn 0.1 --read-rate 100 --upload-rate 20`, void by read latency | 99.3% of 12,842 deletions verified, none contradicted; 0.37 reports per node and second | 99% |
| Scenario `partitions` | 5,856 of 5,856 verified | |
| Scenario `lose-founders`, which loses the notaries | 4,349 of 6,588 verified, none contradicted | |
| 300 random seeds, in which notaries fail like any member | None contradicted. In the quarter that wait for the heads, 2,679 of 2,975 verified. | |

Not measured: the connections that bring the heads. Each goes to every notary, so one gets up to 67 new connections a second at 40,000 members. At an estimated 3 kB and 1 ms each, that would exceed both 1 Mbit/s and 5% of a core.
Sending each head to one notary in turn would divide that by 3. The verifier also keeps all given network logs in memory, so an audit of such a network must take a few days at a time.

## What failed

- The recorder first woke only on the membership's signal, which a renewed lease did not always raise. An idle notary then took its own sleep for a lapse, and began a new log at the first join, so that the join's deletions were unverified. It now reads the table every *T*/4.
- The check of the seeds first ran only until convergence. Most runs end before their heads are recorded (5,200 of 13,959 deletions verified), so it could rarely have seen a contradiction.
- 2 of 300 seeds named a member with an intact log. A fault had made it replay another member's report as its own, so the audit was right and the check was wrong.

## Later

The [review](notary-review.md) replaced the rules for joining members, expired files and withheld network logs, and measured the connections.
