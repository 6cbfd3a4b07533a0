# Review of the notaries, and their cost at 40,000 members

A model that had written none of [the notaries](notaries.md) read their rules, and tried to get an honest deletion accused or a dishonest one verified. *T* is the departure timeout.

## Wrong answers

| Found | How | Rule now |
| --- | --- | --- |
| Five proofs of any age were verified together with one fresh proof, or with no checkpoint at all. A prover does not know how old a nonce is, so a pruner can collect proofs for weeks. | Reading. A test even expected it. | Each proof cites the log, and the oldest decides staleness. |
| A group could omit a joining member, which is the one that a deletion usually depends on. | Known | The log has each takeover. A joiner must count for those keys from *T* later. |
| A member could remove recent files as if they had expired. | Known | Nodes keep 30 days. An audit requires 25, by the heads' dates and by the first header's time, which a recorded head commits to. |
| A notary could withhold a whole log. | Known | Logs witness the checkpoints of other logs, and of their own predecessors. |
| After a partition, a checkpoint could reach all provers before the member table did, and so accuse the pruner. At 40,000 members a checkpoint takes 10 s per hop, and a table up to 2 minutes. | Reading; not reproduced on processes | After a gap of *T*/2, a node exchanges tables before it adopts a checkpoint. It adopts it even if that exchange fails. |

On 24 processes, with partitions of 28 s, leaves and joins on both sides and a one-way cut of the notaries, none of 4,883 deletions was contradicted.
But the first rule cost 1,954 of them their verification, all within 1.5 s of a heal: the blocked audits start at once, before the cut-off provers' next heartbeat. So a challenge now carries the pruner's checkpoints, and a prover cites the later ones.
The pruner reads them before it checks that the challenged group is still its own, or it could accuse itself. In the same scenario, `partitioned-changes`, 181 of 4,818 then stayed unverified, and none with a reachable notary.

In all 32 scenarios, each of the 155,052 deletions with a reachable notary was verified. `bench churn --nodes 100 --hour 1m --churn 0.1`, void by read latency on an overloaded machine, verified 99.6% of 7,554 through collectors.

Options that were rejected, by reasoning:

- **Whole reaches in the log**, at about 290 MB a day. Only the added ranges, rounded inward to 4 bytes, take 25 MB.
- **Takeovers that continue over any number of missed records.** Three records can be an activation, a step back and a takeover, so the notary then starts the member's history again.
- **The uptime field as a file's age.** It needs no clock, but a member can inflate it in a new entry.
- **Carrying all heads into each new log.** It hides nothing more from colluding notaries, and detects nothing.
- **A missing network log as a notice.** A first audit would still pass. The price is that a notary with a replaced disk fails audits, as a member does.
- **Naming only the reach in "may count".** An audit just after a step would be unverified, and a joiner's proof shows possession anyway.

## The budget of a notary

`BenchmarkReceiveHeads` sends the 67 heads a second of 40,000 members over real connections. Its CPU time includes the senders', and it ran on a busy machine.

| Design | Share of a core | Mbit/s |
| --- | --- | --- |
| A connection per head | 23.5% | 1.93 |
| 66 collectors that batch signed heads for 4 s | 2.3% | 0.16 |
| Target | 5% | 1 |

Sending each head to one notary in turn would divide the first row by 3 at best, and leave a third of the deletions unverified when one fails.
A collector stores nothing and returns the notaries' receipts. The signature keeps it from forging a head, and the start of the latest known log in it from replaying one whose file has expired.
It can drop heads and invent receipts. That delays a head until the member's next deletion, for which it usually draws another collector.

`BenchmarkRecordDay` gives 182 MB and 10 s of CPU a day, with a head of every member every *T* and 1,000 joins an hour. Heads shrank from 28 to 24 bytes to make room for the takeovers.
A join with more than about 200 separate ranges would exceed 200 MB.

## Verification

The verifier kept all network logs and checked one file at a time. It now checks files in parallel and keeps 48 bytes per batch. Then it loads 256 MiB of network logs at a time, and rereads only the files that concern them.
Spilling heads to a temporary file would have left the member tables in memory, at about 45 MB per log.

`BenchmarkAudit` has 8 million deletions per day, and 3 logs of 145 MB.

| Keys per batch | Deletions per CPU-second | Per second, on 8 cores that other jobs shared | Peak memory |
| --- | --- | --- | --- |
| 2,048 | 416,000 | 309,000 and 1,097,000; 665,000 before the shortcut below | 1,120 MiB |
| 2,048, for 3 days | 461,000 | 783,000 | 1,109 MiB |
| 64 | 66,000 | 84,000 and 282,000 | 1,188 MiB |

Walking the ring for every key and log took 0.8 µs each. Within half a ring, the first and the last key of a batch find every omitted member, so the others are walked only to name one.
Small batches are bound by their 8 signatures: 65% of the CPU time, beside 12% for the comparison with the network logs and 10% for garbage collection.

The 282,000 were mostly other jobs' use of those cores. On 2 reserved cores of a busy Xeon, with batches of 64, in alternating runs:

| Ed25519 | Deletions per CPU-second | Per second |
| --- | --- | --- |
| Go's | 62,700; 63,600; 68,500 | 119,600; 120,000; 131,100 |
| `curve25519-voi` with `VerifyOptionsStdLib` | 71,800; 88,900; 60,800 | 132,400; 172,800; 111,600 |

Four times the first row is 480,000 to 525,000, but 8 idle cores were not measured. The library was not adopted: its gain is within the noise, its last change is from 2023, and it would decide which signatures are valid.
Batch verification uses the cofactor, and so accepts signatures that the format refuses.

### On 8 cores

Signatures were 98 of 150 CPU-seconds, the further readings of each file for the 3 logs 17, and the serial parsing of those logs 3.4. Deletions with batches of 64:

| Version | Cores | Per CPU-second | Per second | MiB |
| --- | --- | --- | --- | --- |
| Before | 2 of a busy Xeon | 56,100 | 108,000 | 1,121 |
| ba6b1309: the next log is parsed ahead, and checkpoints are allocated once | 8 dedicated AMD EPYC, beside a deposit on 4 others | 56,800; 67,600; 65,600 | 418,000; 510,000; 495,000 | 1,632 to 1,830 |
| The same | 8 threads at low priority on the busy Xeon | 56,100; 55,000; 54,000 | 339,000; 345,000; 385,000 | 1,775 to 1,889 |
| 8ff87280: a day of 3 logs in one window, and only the first window ahead | The same, at the same times | 61,400; 59,200; 59,100 | 390,000; 392,000; 452,000 | 2,211 to 2,356 |
| The same | 8 fixed cores of that Xeon, of which other jobs took 2.5 to 3.8 | 58,400; 55,200; 54,800 | 250,000; 229,000; 300,000 | 2,020 to 2,204 |

The first change has no measured gain of its own: the output of its control runs was lost. The second saves 8% of the CPU time and 12 to 15% of the wall time, which would meet the target, but it has not run on dedicated cores. Together they double the memory.
Tables of multiples for each public key would make a signature about 2.7 times as cheap, by a count of field operations. That needs curve arithmetic of our own in the code that decides validity, and was not built.

## `fetch --all`

| At 40,000 members | Before | After |
| --- | --- | --- |
| The gateway's work per listing (`BenchmarkDigestMembers`), of which an audit has 80,000 | 11.6 ms | 0.65 ms, by hashing the table only when it has changed |
| One file from each, 80 ms away, through a stand-in for the gateway (`BenchmarkFetchAll`) | 316 s | 153 s, with 256 listings at a time and no lock around the fsync |

100 s of the rest are the 32 downloads at a time, of the 64 that a gateway relays. Only the last 256 evicted members were asked at first, which is 15 minutes of churn.
Now all of the last 30 days are, as far as the gateway has not retired them. By calculation, each 10,000 that stay silent add 6.5 minutes. The members still check only the last 256 against the gateway's table.
