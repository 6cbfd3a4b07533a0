# Membership

## Problem

Deletion is safe under any views (the exclusion rule), but two things are not: two sides of a partition must not both
acknowledge writes for one key, and "not found" must not be said by members that never saw the record. The starting design's
leases, panels and catch-up address these. This entry records where the built protocol departs from it. These were decided by
argument, and then checked by the simulator (`simulator.md`) rather than by a benchmark.

## Running the same code in a simulator

| Option | Verdict |
| --- | --- |
| I/O-free state machines, as in etcd's Raft | Right for one protocol. Here reconciliation, hedged reads, audits and the store are all multi-step; each would become a hand-written continuation, and the glue, where crash bugs live, would stay untested. |
| `testing/synctest` | Gives a fake clock, but goroutine order is not seeded, so a failure does not replay. It cannot crash one node's goroutines. |
| Blocking code on a small `Runtime` interface, with coroutines in the simulator | Chosen. The whole node, store and log included, runs deterministically. The cost is a discipline: no channels or contexts in protocol code. |

## Departures from the starting design

**Who collects an eviction.** If panel members had to notice silence themselves, each node would have to find every member whose panel
it is on: 16 n lookups per table change. Instead a node monitors those that it sends heartbeats to (its own panel and two ring
neighbours, so about 18 monitors per member), and a signer needs only the time of the last heartbeat from anyone. That also removed the
separate heartbeats to 12 ring neighbours; stalls are found by pings when there is traffic.

**No outage number.** Votes are over (member, incarnation). A member that meets a signer after a failed eviction raises its incarnation,
which is what an outage number would do, with one counter fewer.

**Sequence instead of state rank.** Reach changes many times within one state, and a step back from `active` to `joining` goes against any rank.

**Tombstones are outside the digest.** With them inside, a tombstone that one node expires is pulled back from the next, for ever, and each newcomer downloads
30 days of them (about 1.3 million at the real churn, against 40,000 live records). They now travel only in reply to a record that they supersede.
A node still keeps the tombstones that it saw, about 2 KB each with their votes, so the old ones move to disk ([member-table.md](member-table.md)).

**Evictions that no longer verify.** A newcomer has founders from the network file that were evicted long ago by panels that no longer exist. Rank slack cannot cover that.
A node without a lease therefore believes the tables that it pulls, and a node with a lease asks the present panel to vote again.

**Heal of an even split.** After the heal, every signer has not heard from the other half for longer than the timeout, and reaches its panel again. Votes would race with the first
heartbeats. Silence now counts only from when the signer has been reaching its own panel.

**"Any 4 other members" is not enough for catch-up.** Four members that are themselves newcomers, or have empty disks, know nothing. Members now save which ranges they were once complete for,
and only those count towards the 4. Everything else needs nearly all of the 14 nearest members.

**A full node must finish its catch-up.** It cannot fetch what it lacks, so by the starting rule it would never vote, and so never prove: full neighbours would block each other's
pruning for good. There are two sets: reconciled (receipts and proofs) and complete (absent votes too).

**Fingerprints.** A sum or XOR of keys updates in O(1) but can be forged, since anyone can mine records. A Merkle tree needs a canonical shape and memory per record.
Plain SHA-256 over the sorted keys is 32 bytes of hashing per record, about 0.1 s for 5 million, once per comparison and peer. That is small next to a 10-minute period.

## Bug: 404 after a whole group was evicted

The history checker cut 7 adjacent nodes of 24 off for 20 s. The majority evicted them, the new group reconciled with "all 14 nearest members", none of which
had the records, and 36 reads got 404 while 7 intact copies sat behind the partition. This was the starting design's rule ("if too few survive, use all survivors and raise an alarm"),
and it contradicts P3. My alarm did not fire either: it compared consecutive views, and the evictions came one at a time.

Counting every tombstone near the cell as a silent member would be safe, but 30 days of tombstones would block absent votes for good after any mass replacement.
So only unsettled evictions count: a node settles one when its whole range is complete three departure timeouts later. Members report their count in summaries,
because a node that gains the range at the fifth eviction, or joins later, may have settled or never seen the first ones.
