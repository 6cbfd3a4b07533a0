# Pruning at the limit of hard disks

## Problem

Audits had 8 MiB and went to 6 random members. A returning node is in every group, so it read 6/7 of its data however many rings there were.
The seventh member was challenged whenever the sixth was late, which long queues make normal. Surplus that two full members blocked was proved again on every pass, at 225 MB/s for 582 MiB.
5cea164 is the last commit with that pipeline.

## How it was measured

`go test ./internal/prune -v -run TestReturn` runs the real pruner, prover and log in virtual time, on disks of 125 MB/s without seeks and on links of 80 ms. All surplus appears at once.
It also computes a lower bound: of any set of nodes, each audit can leave out only one. `fenwick bench return` adds real processes, seeks and load, but ran on a shared machine, so its times are noisy.

## Whom to challenge

Seconds to prune 8 GB in virtual time, with reads per record where they exceed 7.00. Seed 1; seed 2 differed by up to 3%. "Impaired" pauses the busiest neighbour and slows another to a fifth.

| Rule | 20 nodes, 1 ring | 80 nodes, 32 rings | The same, impaired |
| --- | --- | --- | --- |
| Lower bound | 44.1 | 6.9 | 12.2 |
| All 7, and withdraw the last challenge on the sixth proof | 58.7 (7.81) | 7.9 (7.05) | 20.7 (7.11) |
| The 6 soonest by a survey | 45.5 | 32.8 | 39.2 |
| Also move a challenge if the seventh would answer it sooner | 45.8 | 7.7 | 17.2 |
| Move it if the seventh's answer precedes the end of the member's whole queue | 45.5 | 7.4 | 13.2 |
| The same without withdrawing the moved challenge | 45.5 (7.01) | 8.0 (7.04) | 17.4 |
| **With withdrawal, and polls after 200 ms instead of 50** | **45.8** | **7.4** | **13.7** |

- A survey alone fails with many rings: 444 audits see the same empty queues. So a move is a challenge with a limit on the wait, which the prover checks when it arrives.
- I first compared only the times of the one challenge. Ordinary audits at the front of the returner's queue then never moved, and delayed those that had no other prover.
- A move needs a gain of a third. With 15% the times were within 1%, and with none the first extra reads appeared.
- **An impaired return cannot take only 1.2 times as long.** The returner must prove every group of the paused node and most of the slow one's, so the bound itself rises 1.77 times.

## Queues and batch size

160 GB on 80 nodes, each change on top of the one before. These runs used random ring orders, which are less even than the authority's.

| Variant | Seconds | Failed audits | Reads per record |
| --- | --- | --- | --- |
| Round-robin over the pruners, first batches of 256 MiB | 203 | 389 | 7.42 |
| First batches of 64 MiB | 194 | 110 | 7.34 |
| **Order of arrival, with a third of the queue for each pruner** | **191** | **0** | **7.00** |

My explanation is that 39 first batches of 2 s exceed the proof lifetime, and that round-robin lets later challenges overtake accepted ones. With the final code, 1.1 TB take 968 s against a bound of 922 s, and no audit fails.

## Emulated hardware

`bench return --rings 1` on 20 nodes, all with the sorted layout.

| Node size | Variant | Prune phase, s | Freed MB/s from the start | MB per seek | Read per byte freed | p99 of small reads, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 600 MB, 3 alternating runs | 5cea164 | 7.7, 10.0, 7.5 | 34 to 42 | 2.2 to 2.4 | 9.4 to 9.7 | 311 to 344 |
| | This pipeline | 4.4, 4.5, 4.4 | 51 to 53 | 3.1 to 3.3 | 7.5 to 7.6 | 309 to 342 |
| 600 MB, one run | Impaired; 499 of 589 MB count | 4.7 | 41 | 2.7 | 8.5 | 352 |
| 1 GB and the faster take-over, one run each | Batches of at most 8 MiB | 9.2 | 80 | 2.6 | 9.0 | 297 |
| | Default | 5.1 | 111 | 4.3 | 7.4 | 330 |

With 32 rings on 40 nodes of 400 MB, 446 audits of under 1 MB proved 6.001 bytes per byte freed, and none failed. Cells of full size do not fit this machine's memory.

## The background budget

A read was slow above twice the idle latency plus 8 ms, which any read behind a hard disk's transfer is. The threshold now includes the disk's time for 8 MiB. The unit test then keeps 120 of 125 MiB/s with reads of 50 ms;
this was not measured apart on emulated disks. My first version used the whole time of a turn, hashing included, which grows just when the processors are saturated.

## Small records

Three alternating runs on 8 quiet cores. Every `reclaim` run of both builds was void by the read bound of that time.

| Benchmark | 5cea164 or its predecessors | First version | Final |
| --- | --- | --- | --- |
| `prune`, 100,000 records: thousand deletions per CPU-second | 47 to 50; in the second series 39 to 43 | 39 to 44 | 38 to 39, in the second series |
| `prune`, 300,000 records | 43 to 46 | | 40 to 46 |
| `reclaim`, 12 + 4 nodes: seconds; read p99 | 2.2 to 2.8; 19 to 26 ms | | 2.1 to 2.5; 23 to 28 ms |
| `reclaim`, 32 + 16 nodes, which overload 8 cores | 5.1 to 6.0; 63 to 84 ms | 5.2 to 5.3; 94 to 104 ms | 4.0 to 5.4; 84 to 111 ms |

The first version polled after 50 ms and had the wrong turn time; the two were not separated. Cells too small for a full batch still pay about 7% for the survey.

## Blocked surplus

After one failure, a cell asks for index lookups before any read, and then repeats only the survey. The reproduction now proves 0.0 MB/s.
Skipped passes first did not count as failed audits. A cluster test that waits for that counter caught it; an operator's alert would have fallen silent too.

## Not done

A batch still costs the pruner 3 fsyncs (intent, outcome, tombstones), which concurrent audits share, and a prover at most one. By arithmetic that is 3% of a full batch's disk time.
Leaving out the outcome's fsync would turn confirmed deletions into unconfirmed ones after a power loss.

## Schedule of audits at 7316e22

Times are for a proof lifetime of 1 minute, and scale with it.

### The pruner

The scheduler goes round-robin across the cells with surplus. The first pass over a large cell starts at a random key, so restarts starve no record.
The queries and small challenges that are due for a member within 2 ms share one request, with up to 8 MiB of records.

Before an audit the pruner **surveys** the group: each member reports whether it would prove, and its queue, read speed and fsync time.

- An audit starts if 6 members and the pruner could begin within 19 s, and their fsyncs fit the proof lifetime. A cell runs up to 4 audits, and a node 32.
- A batch is what those disks read in 7.5 s, up to 256 MiB and 8,192 consecutive keys. It starts at a quarter of that, doubles after a deletion, and halves after a failure.
- The 6 members that expect to finish soonest are challenged. The seventh replaces one that fails, stalls, lacks a record or would take 1.5 times as long.
  A returning node and a slow disk thus prove only where that helps. Members hold further queries until their estimates change.

A **small audit**, of up to 8 MiB, skips the survey if round trips take under 10 ms, fsyncs are fast and its cell is not failing.

- All start together, once the view has been stable for 150 ms or after 1 s, up to 2.7 s of reads and 256 MiB. Under [congestion](../../docs/timing.md#congestion), 2 run.
- Every pruner of a cell leaves out the same member, so one read serves them all. That member is added if the sixth proof is late.
- Proofs wait up to 0.5 s for others, to share their fsyncs. Holes are punched after the last audit, or after 7.5 s.

A displaced node computes its own digests while it hands off records of 16 KiB or more, so it reads them once. That audit's nonce stays in memory, and is sent with one audit only.

### The prover

A node reads for one challenge at a time, in order of arrival, or for two above 400 MB/s. Each read also serves the challenges that were waiting for the same records when it began.
The scattered records of all waiting small audits, mostly recent uploads, are read together.
Challenges of up to 8 MiB have a second queue. After each 8 MiB, other background work gets [its share](../../docs/timing.md#congestion) of the disk.
A small audit waits up to 100 ms for another write to replace its [disk probe](../../docs/storage.md#disk-checks).

A prover answers "busy" if it could not start within 37 s or finish by the pruner's deadline, or if the same pruner has a third of that queued.

### Blocked surplus

After a failed audit, each batch of the cell starts with an **inventory**: the members look its keys up in their indexes. Only keys with 6 holders are challenged.
If one of the first 6 replies lacks a key, the seventh is awaited for 7.5 s, and at least 2 s.
The others are pushed to the members that lack them and have room, until they have 6 holders. A member that is fetching the cell itself gets no push for 8 passes; a deferred one gets it at once.
A pass without progress backs off, for up to 15 s.

A damaged copy is not pushed. Once 6 members have the record, the pruner reads it from the network to verify their proofs, which needs no disk space.

A cell **waits**, for up to 4 minutes, if 2 members are stalled or refuse, or if no member has room for what it lacks. The pruner then keeps one request open with each such member, for all of its cells.
The member replies once it can serve one of them, or after 15 s. No record is read meanwhile.
`fenwick status` names each blocked cell, the members responsible and the reason.
