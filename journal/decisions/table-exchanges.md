# Exchanges and gossip in proportion to the change

At 216cdb68, an exchange listed every version of each bucket that differed: 360 kB for 300 changes among 40,000 members, whose floor is 2.4 kB.
Every mismatch of views started one, and a returner among 1,000 caused 240. Each step of a join repeated its member's certificate and addresses.

## Comparing tables

`BenchmarkCompare` of `versiontree`: 40,000 versions, of which some are replaced, so each change is two differing versions. The time is of both sides with the codec, in one run on busy cores.

| Changes | Lists of 128 buckets | 4 children | **8 children** | 16 children |
| --- | --- | --- | --- | --- |
| 1 | 6.9 kB; 0.09 ms; 1 request | 1.2; 0.02; 1 | **1.2; 0.02; 1** | 1.3; 0.03; 1 |
| 30 | 147; 2.5; 1 | 3.7; 0.27; 4 | **4.6; 0.28; 3** | 7.4; 0.34; 3 |
| 300 | 359; 5.1; 1 | 33; 2.9; 5 | **38; 2.1; 3** | 49; 2.1; 3 |
| 4,000 | 361; 4.9; 1 | 412; 17; 5 | **382; 9.5; 4** | 414; 11; 3 |

- **No table stores the tree.** A bucket has about 300 versions, and the digest of a subtree is one pass over them. The mapped base needed no change.
- **The descent ends at a single difference.** Digests are XORs, so two that differ by one version reveal it to the side that has it. A few changes take one request.
- **It is the same method, with added fields.** A node of 216cdb68 ignores them and answers with the lists, so nothing is negotiated. Up to 10 versions are listed anyway, which covers about 1,000 members.
- **A descent is not atomic.** A record that the peer replaces between two requests moves to a subtree that may already have been equal, and the exchange would count as complete without it, as in [K130](../bugs/k130-repeated-member-records.md).
  So a request repeats the digest that the peer has reported. One replaced version follows from it; after more, the descent starts again, and the third attempt takes the lists.

**Cost.** Up to 3 further round trips, and twice the processor time once a tenth of the table differs.

**Not built.** An invertible Bloom filter would take about 12 kB for 300 changes by calculation, but needs an estimate of the difference or a second structure in each table. The records themselves take 40 kB.

## Fewer exchanges

| Change | Gain by itself |
| --- | --- |
| A read's or write's mismatch reply has the group's records and its ID. The sender exchanges tables only if its group still differs. | `TestMismatchReplyCorrectsTheGroup`: a lagging entry node succeeds with every exchange blocked. That saves at least 2 round trips. Batches, audits and summaries still get no records. |
| Disagreeing summaries start one exchange per 2 ms for each member, and at least one per 2 s, with the latest peer. Only a congestion had spaced them. | `TestReturnWaveStartsFewExchanges -sim.wave-members 300`, one seed: 1,321 exchanges for 30 returners before, and 458 after. All were synchronized after 3.6 s in both. |

A client's retry never waits for that spacing, which is why [a bound on all exchanges](../bugs/k130-repeated-member-records.md#not-built) was rejected.

## Changes and batches

A change is a record without its certificate and addresses, and with a digest of those. The receiver takes them from its own record and verifies the same signature as before. If the digest differs, it asks for the whole record.
The reply to an offer, and a request, say whether their sender accepts changes, so a node of 216cdb68 never gets one. An origin's announcement stays whole, because no reply precedes it.
A member's slot in the base would save 28 more bytes than its position, but two tables need not have the same base.

Relayed changes from outside the neighborhood wait for a batch: at once after a quiet interval, and otherwise one per view interval, which is 8 s at 40,000. A batch verifies the latest record of each member first, and yields the processor every 16 records.
Each relay waits for its batch, so under continuous churn a distant record takes about twice as long to arrive, by calculation. The group records above make that cheap.

`bench members`, in which a tenth of 40,000 is evicted and returns. One run each, on 2 or 3 cores of a busy machine; the first two rows have the same mapped table.

| | In 120 s: CPU-s; MB sent; received | In 30 s |
| --- | --- | --- |
| Before, at 7232cd1e | 7.7; 27; 27 | 6.5; 42; 44 |
| With everything above | 7.6; 14; 17 | 4.5; 11; 16 |
| With the table's later changes | 6.8; 14; 17 | |
| With those of further packages, and cheaper checks of offers and changes | **6.0**; 14; 17 | |

The changes and the batches were measured only together. In 120 s the steps of a member are 17 s apart, so no batch saves a signature, and only the bytes fall. In 30 s about every second step is skipped.
Signatures take 3.7 s. `curve25519-voi` verifies in 32 µs against 51, which would save 1.4 s, but [it is not maintained](full-length-churn.md).

## One event among hundreds

`bench events --nodes 290 --records 10000 --rounds 2 --hour 2m` on 3 cores, which cannot hold 400 nodes. The second column also has the mapped table and other packages' changes.

| CPU-s; calls; of those gossip and exchanges | 216cdb68 | fab0c644 |
| --- | --- | --- |
| Join | 6.1; 6,800; 2,190 | 5.3; 6,700; 2,180 |
| Eviction | 4.6; 5,900; 1,110 | 3.7; 5,050; 920 |
| Return | 6.2; 6,900; 2,260 | 4.9; 6,700; 2,150 |

**The target of 4 CPU-s and 4,000 calls is missed.** The other calls alone are 4,500, of which 2,600 are summaries and about 1,100 challenges. At this size nearly every member is a neighbor, so nothing waits for a batch.
Leaving out the offers to members that the origin has told would save about 500 calls by calculation, and nothing in a large network, so it was not built.

## When no member has every tombstone

Each node then copies the table of every member ([the rule](../../internal/rules/lifecycle/history.go)). That was up to N³ bytes, and began again in each heartbeat interval while one member was silent.
The descent makes a pass N² in all. After a failure, the node now asks only the failed member until that answers or departs: in `TestCopyOfEveryTableIsNotRepeatedWhileAMemberFails`, one pass in 30 s. The N² calls are the rule's own.

**Failed: keeping the copies for the whole lease.** It would let a pass finish although some member is always paused. But a table that was copied before its loss then counted as intact, and `TestCopyOfEveryTableDoesNotRepairThreeLosses` failed.
So the pass that counts still needs every member in turn. Among 40,000 with 5% paused it cannot be expected to finish; this was not run.

## Beside 216cdb68

Three devnets of real processes, half of each release: 98 and 218 nodes on one ring, and 48 on 32 rings. Nodes of both releases joined, were killed and evicted, and returned, also with new addresses and empty disks, under uploads and reads.
All tables were equal within 27 s of each step, with a departure timeout of 20 s, and all 1,778 saved records were read back. 3 requests got 503 while 6 of 46 members were down.
Those tables are too small for a descent. So `bench members` also ran with 4,000 members under churn, once with the node and once with the other members of 216cdb68.

No code of `membership` existed only for peers older than 216cdb68. The wait for unlisted members and the treatment of a missing saved counter guard against such peers or their directories, and stay.

## Independent test

By a model that wrote none of this. It found no wrong answer and no loss, but three ways in which an exchange counted as complete and was not. Each has a case in `changingtables_test.go`, and a mutation.

| Fault | At 216cdb68 | Fix |
| --- | --- | --- |
| The node replaces a record of its own during a descent. The successor is in a subtree that was equal, so neither version is sent, and the peer's tombstone never comes: 104 of 400 tombstones in the first test. | Fetched | A descent reads each own bucket once. At 40,000 members that allocates up to 340 kB more. With both tables changing at random, 104 of 3,000 comparisons missed an own record before, and none after. |
| The same during the fetch: the replaced record was dropped from those to send. | The same | Its present successor is sent. |
| A table replaces over 1,024 to 2,048 records during an exchange, as a batch or a download can, and no longer finds a successor. The requested record was silently omitted. | The same | The reply has `HasUnknownVersion`, and the exchange is incomplete. A peer of 216cdb68 does not report it. |

`bench members` with 1,500 returners among 8,000 took 1.3 to 1.5 CPU-s both before and after.

**Read, without a finding.**
- Changes and group records reach the table only through the merge that verifies whole records. Requests, descents, batches and decoded lists are bounded.
- Asking only the failed member counts no earlier copy. It can delay the discovery of a source that precedes that member, until heartbeats have passed the tombstones from panel to panel.
- Only records outside the neighborhood wait for a batch, and an exchange fetches them regardless.
- A mismatch reply has at most 32 records, the departed ones by position and not by age. Among many tombstones it can therefore lack the one that matters, and the sender then exchanges tables. That was not measured.

**Run.** No simulated or real network here is large enough to descend by itself. So a *deep* build had `maxListedCount = 0`, and batches of a sixteenth of a lease.

| Run | Result |
| --- | --- |
| Simulator, deep: 120 seeds, 40 on 32 rings, 80 with 210 founders, 60 with 2,000 old departures, and 224 with forged evictions, 24 of those with 210 founders. Unchanged: 9 with 210 founders on 1 ring. | All passed |
| Simulator, before the fixes, with `-sim.founders 210 -sim.rings 32`: seeds 7307 to 7312 | 5 passed. Seed 7308 had not ended after 6 minutes on busy cores, and a process that ran this range had 14 GB. Its replay still advanced at 55 virtual seconds. The cause was not found, and a campaign of 40 such seeds was stopped. At 454b0527 its replay passes in 27 s with 2.7 GB, and at 216cdb68 in 45 s with 4.5 GB. |
| The checker's random faults, with about 60% of the nodes at 216cdb68 until their first restart: 60 nodes on 1 ring and 205 on 32; deep, 215 on 1 ring and 40 on 32 | P1 to P7 held |
| 30 nodes of both releases on 32 rings with the real `hour`: 5 joins, a partition, a leave, 2 revocations, 2 evictions and returns, and an upgrade of one node at a time under load | All tables were equal within 2 s of each step, and all 6,577 records were read back. `fenwick-check record` has no fault timeline, so it reported 21 reads as violations of P2. Every 503 came from a cut-off or revoked gateway, or named 3 silent members. |
