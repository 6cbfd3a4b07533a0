# Where the time goes on 1,000, 4,000 and 10,000 nodes, at 216cdb68

One run at each size, on the same machines, with a throw-away driver that preceded [`fenwick scale`](large-network-tools.md).
**1,000 nodes free 94% of their bytes within 1.4 times the disks' limit. 4,000 slow reads to seconds. 10,000 collapse as they start.**

## Set-up

- 100 virtual machines with 4 cores and 16 GiB; 10 failure domains of 10 machines; 32 rings; `hour` = 10m, so 30 scaled minutes are 300 s; round trips of 80 ms.
- At 1,000 and 4,000 nodes: the same 220,000 full-size records (3 GB per machine). Each machine has a disk of 150 MB/s with 150 operations per node, and a link of 200 Mbit/s.
- Open-loop load through each machine's first node: 500 reads/s in all (80% Zipf), 20 uploads/s, and 20 reads/s of unwritten keys.
- 5% of the nodes are paused at any time, each for 10 to 80 s. Statuses are sampled every 2 s, or 4 s above 1,000 nodes.

The machines' speeds differ. The hosts withheld 4 to 11% of the time on average, and about half from the worst machine.
Traffic passes through tunnels on the same cores. On one machine of the largest run, they and the machine's own services took 1.1 of the 4 cores.

## Where the time goes

Seconds from the start of the processes, until half, 90% and all of the nodes concerned had finished.

| | 100 of 1,000 return | 100 join 1,000 | 400 of 4,000 return |
| --- | --- | --- | --- |
| Freed; fetched; proved, GB | 30.0; 0.6; 185 | 28.1; 28.3; 172 | 28.9; 0.6; 198 |
| Limit of the disks | 14 | 17 | 14 |
| Arrivals active | 12; 62; 149 | 24; 27; 59 | 42; 84; 159 |
| **Surplus freed** | **29; 63; 178** | **41; 68; 136** | **50; 87; 235** |
| Share of the bytes freed after 20, 30 and 60 s, % | 94; 96; 99 | | 2; 33; 95 |
| From 12 s until 90% had freed: processors; disks; links, % | 11; 14; 5 | 17; 29; 13 | 40; 23; 11 |
| In the busiest 20 s of each, % | 23; 53; 7 | 31; 63; 59 | 73; 61; 20 |
| Audits; failed | 40,300; 2% | 42,000; 3% | 114,900; 9% |
| Worst read p99 of 10 s, through machines that were not down, s | 0.76 | 1.0 | **1.4** |
| The same while the evictions before it were repaired | **1.5** | | **6.5** |

**The limit** is 7 reads of each freed byte, and for a join also one read and one write, over 100 disks.

- **1,000 nodes wait.** After 90 s, 14 running pruners still had surplus, and 10 of them had a blocked cell. The last returner was itself paused for 65 s. A cell with 2 paused members cannot get 6 proofs, so pauses of up to 80 s set the tail.
- **4,000 nodes compute.** Their disks and links had room. In the return, gossip took 18% of the nodes' time, building views 8%, signatures 7% and answering challenges 9%. While 400 evictions spread, the processors were 86% busy.
- **Probes are the most frequent call** while members are paused or down: 1.2 to 4.4 a second from each node.

| Without an event, with the pauses: p50; p99, ms | 1,000 nodes | 4,000 nodes | Floor of the p50 |
| --- | --- | --- | --- |
| Read | 89; 604 | 175; 830 | 80 |
| Upload | 341; 1,288 | 421; 1,444 | 80 to 160 |
| 404 | 508; 1,631 | 693; 2,552 | 80 |

At 4,000 nodes the median read fell to 90 ms as connections opened; among 40,000 nearly every request is cold.
None of 551,502 reads of saved records failed or had wrong bytes. All 231,000 saved records of each run were read back, and no log has a crash. The prune logs were not audited.
0.6% of the uploads and 0.7% of the unwritten keys got 503, which is about what 3 absent members of 7 predict.

## 10,000 nodes collapse

The network was empty, and had no faults, caps or clients. A node had 0.04 of a core and 160 MB. Half of the memory stayed free.

| After the start | 4,000 nodes | 10,000 nodes |
| --- | --- | --- |
| Synchronized | All after 60 s | **None after 330 s**, when the run was stopped |
| Handshakes; requests for summaries, per node | 740; 1,200 | 2,100; 3,300, and rising |
| Running members that were evicted | 0 | **40, and rising** |
| Nodes with `possible_loss` | 0 | **4,600** |
| Nodes that did not vote; that did not answer in 3.6 s | 0; 0 | 55, and falling; 500 |

The processors stayed 82% busy, with another 10% withheld. Handshakes took a fifth of the nodes' time, and each machine had 50,000 sockets. Polls of the status took 6% in the profile, and more during the first 150 s.
**Short processors make the work grow.** That also shows on one machine: 800 nodes need 690 core-seconds on 10 or 5 cores, and had not finished after 1,100 on 3.

Each size took about 13 minutes. The return followed a power cut of one domain for 200 s.
