# Tools for 4,000 to 40,000 nodes

The [baseline](large-network-baseline.md) needed a patched `devnet` and a throw-away driver. Every figure here is from one run, on 3 to 11 shared cores of a busy machine, with ext4 in memory.

## One active node among 40,000

The node of `bench members` had too little capacity, so it stayed joining. It had 67 descriptors, its relays failed, and records were pushed to it one by one, so it never exchanged a table.

| Option | Why not |
| --- | --- |
| Real neighbours | 384 of them need 50 GB, and each needs neighbours too. |
| One listener for all members | The server must present its key before it learns whom the client wants. |
| A script for each kind of inbound request | It would describe today's protocol, and stay behind each change. |

The 1,400 members near the node on a ring or a panel now have transports, and answer comparisons from a ring of only themselves. In a network of like nodes, each serves as many requests as it sends.
So a member sends each request back after 2 s, by when the table has changed as a peer's would. That covers a new method without new code. Only heartbeats and the first offer of a record are scripted.

216cdb68, with `--duration 3m` and `GOMAXPROCS=1`:

| | `--founder` | Joined an old network | The joining node before | Budget |
| --- | --- | --- | --- | --- |
| Private memory under churn, MiB | 144 | 203 | 108 to 126 | 60 |
| CPU under 5% churn, % of a core | 1.46 | 1.12 | 1.09 | 0.6 |
| A tenth is evicted and returns, CPU-s | 12.1 | 12.6 | 13.8 | 6 |
| Unshared disk, MB; after that event | 40; 52 | 93; 90 | 39 | 15 |
| Handshakes of the first start; of a restart | 402; 530 | 546; 467 | | |
| Sockets | 412 | 422 | | |
| Calls in 183 s of churn: gossip; probes; heartbeats; table exchanges | 607; 144; 105; 2 | 602; 152; 105; 2 | | |
| Calls in the event: gossip; summaries; table exchanges | 1,882; 475; 29 | 1,951; 545; 24 | | |
| Bytes in the event: sent; received; written, MB | 32; 33; 78 | 31; 31; 118 | | |

The founder's churn included one rewrite of its table. The other node's disk was measured just after its download, before a compaction, and has 42 MB after the next snapshot.
The event is cheaper than before although it does more, probably because distant records now arrive in batches, as they do from real relays.
Parallel runs first failed in 8 of 12 starts, because their transports took the ephemeral ports that another run had chosen for its node. The node now has its own loopback address.
The model leaves out the 10 minutes of silence before an eviction, in which a real node probes the silent members.

## Devnet

| At 40,000 nodes on 250 hosts | Before, with ports per host | Now |
| --- | --- | --- |
| `devnet create` | 175 s | 35 s, with 200 spares; 23 s once the network file named its founders by a hash |
| Copied to each host | 1.4 GB | 45 MB, nearly all of it the founders; then 29 |
| Manifest that each command parses | 28 MB | The host's own nodes: `devnet status` takes 23 ms |
| A host writes its 161 nodes | | 1.0 s |

Keys come from a seed, and a host finds its certificates among the founders'. A file per host was the alternative, but each host would get all of them, or need a copy step of its own.
Up to 2,000 nodes, `create` still writes every directory, because programs read those.

Deriving alone left 148 s. The guess was fsyncs and signatures, but 100 s were `SpreadFounders`, which tried 32 swaps for each founder on each ring. It now tries at most 128,000 on a ring, which changes nothing up to 4,000 founders.
A spare still takes 27 ms to place.

Starts are spaced by time. Waiting for each node to answer would adapt better, but on short processors it stretches the start until the first nodes evict the last.
The floor of `GOMEMLIMIT` grows by 1 KiB a member, because a limit below the live heap had a node collect garbage on 54% of a core. That gives 87 MiB at 40,000.
With the mapped table, `bench members --founder` and a network file that lists all founders:

| `GOMEMLIMIT`, MiB | 48 | 64 | 87 | 100 | None |
| --- | --- | --- | --- | --- | --- |
| Under churn: % of a core; private MiB | 72; 54 | 0.41; 59 | 0.46; 80 | 0.49; 83 | 0.38; 75 |
| A tenth is evicted and returns: CPU-s; private MiB | 99; 101 | 78; 77 | 7.8; 84 | 7.1; 94 | 6.3; 125 |

So a limit near the budget of 60 MiB would turn the event into a collapse, and without one a machine with 100 MB for each node runs out of memory.

## The driver

- **No coordinator.** A process that takes commands would be one more thing to secure and to lose. Each machine derives its schedule from the flags and the start time.
- **A schedule gives states, not actions.** So the process continues after a power loss. It is saved, because starting a spare changes what a second derivation would give.
- **Polls have a budget for the machine.** Polling every node every 4 s cost 6%. A status costs the node 0.9 ms at 40,000 members, so 4 a second for each core cost about 0.4%. With 100 nodes on 4 cores that times a node to within 6 s, and the last ones to 1 s. The middle between two polls removes the bias.
- **Results are sums and changes of state.** A machine with 23 nodes wrote 10 kB in 190 s, and 28 kB in 610 s of heavy churn. A run has at most 180 intervals.
- **Replicas are counted on a sample.** A sum of hashes would be smaller, but failed uploads leave copies that no machine has listed. Each machine keeps the keys with enough trailing zero bits, and the report takes the highest such number.
- **Reads generate the record that they choose.** Hashing all 220,000 records first would cost each machine 43 GB.

It was proved on 10 loopback hosts with 200 founders and `hour` = 2m: a start, the loss and return of a domain whose driver was killed and started again, a join, a burst, and 10 minutes of 20% churn with a random loss.
The report was valid, with 4,017 records read back, 29,868 deletions verified, and 7 copies of each record. It has not run on separate machines.

## Review

A model that had not written the tools read them, and followed the manual in 5 network namespaces with host names, `--derive` and a directory for each host. A proxy in front of an entry node changed the answers.

| Fault, on 12 founders and 2 joiners | Verdict |
| --- | --- |
| None | Valid |
| One flipped bit; one false 404; one 503; 5% of a host's reads delayed by 1.3 s | Void, each for that cause |
| A node killed, or paused until its eviction, during a run | Void |
| Two prune logs deleted; every store and table deleted; one host's results deleted | Void |
| A node killed, or evicted, **between two steps** | Unnoticed, because the next run restarted it and skipped its log. A preload is such a time, and so is a start after the machine's own nodes are synchronized. Now void: `processes.json` hands each process and log offset to the next step. |
| One machine ended halfway | Unnoticed, and the others' later reads were not judged. Now void. |
| Every upload of a host refused | Now void above half of all requests of a kind |

Reading found more that could not fail, each now with a test and a mutation:

- An eighth copy at the end was only printed.
- If every host lost an entry node, no request was judged.
- If no node had listed its keys in time, the audit required no log entry.
- A restart without an eviction excused the node's next eviction, at any later time.
- Members that had long been evicted counted towards the 3 absent ones that excuse a failed read.

"Others synchronized again" gave 23 s where no eviction could precede 30 s: it timed the nodes that had been resumed. It now omits nodes that were paused or stopped. A phase without nodes read "0; 0; 0".
Where every read got 503, `verify` retried each record for over 80 s, because only its sleeps counted. It now takes 53 s, and gives up after 214 s; no test covers that timeout.
Under `--churn`, "Surplus freed" still includes other departures' surplus, because a status does not say which event caused it.

What held:

- 5 hosts offered 150 uploads/s each, with no late request. With its entry node frozen for 40 s, a driver had 6,100 sockets, 12 threads and 190 MB.
- 40 founders in 5 domains, with churn, the loss of a domain, and that host's driver killed and restarted: valid, with the 16 returns that the logs have.
- A start of 160 of 40,000 founders never synchronized, and left its phases, costs, calls and problems in 3 kB. Its error now has a node's reason. A report of synthetic results from 250 machines and 45 minutes took 9 s.
- A read p99 and the freed bytes, recomputed from the result files, matched the report. `/proc` gave the 0.41%, 43 MiB and 421 sockets that `bench members` printed for 4,000 founders.
- Directories that 216cdb68 created and ran, local and distributed, work with this build's `devnet` commands. 216cdb68 also runs a small directory of this build's `devnet create`.
- With fewer swaps, `SpreadFounders` puts no 3 members of a domain in a group: 10,000 and 40,000 founders in 10 domains, and 10,001 in 4, 40,001 in 5 and 10,007 in 13. In 10 domains, the mean number of neighbours is 381.7 at 4,000, 382.6 at 10,000 and 382.9 at 40,000, of at most 384.

The smoke test of `bench members` requires more figures than before, but had half the members. It has 500 again, for 2 s more.
No network with a version 4 file has run whole under the driver, and no power loss has dropped unsynced writes.
