# Many rings per node

## Problem

With one position per node, a returning node's nearest neighbour must read 6/7 of its data. At 1.1 TB that is over 2 hours on any hard disk, against a target of 30 minutes.
One position also gives every node the same share, so 8 volunteers with a quarter of the usual disk made a half-empty archive refuse writes.

## Representation

| Option | Certificate at 32 rings | Verdict |
| --- | --- | --- |
| A full position per ring | 1 KB more, in every member record | 40 MB per table |
| Positions hashed from the identity | Nothing more | The authority could neither balance nor separate neighbours |
| **A 32-bit prefix per ring, then a hash of the identity** | 192 bytes more, with the signature | Chosen. Equal prefixes still give distinct positions. |

The top bits of a key select its ring, so a ring is one key range and all code that works on range sets and cells stayed as it was.
The member's own signature covers its prefixes. Otherwise a peer could remove them and pass the record on as valid.

Views share one sorted index, of 8 bytes per member and ring, and differ only in eligibility. `BenchmarkRings`, 40,000 members:

| Rings | New index | Index with one newcomer | Other eligibility on the same index |
| --- | --- | --- | --- |
| 1 | 4.8 ms | 5.7 ms | 1.3 ms, 0.3 MB |
| 32 | 300 ms, 21 MB | 17 ms, 19 MB | 1.5 ms, 0.3 MB |

**Wrong guess: range sets stay small.** `Subtract` sorted, and built two complements. With 32 rings it took 18% of the simulator's time, and `FindResponsibility`, which walked every cell, 14%.
The first is now a linear merge, and the second takes two midpoints unless a neighbour is joining. Caching the distances in the walk for a group gained nothing measurable.

## Choosing the ring count

Layouts are from `TestCompareRingCounts`. "Overlap" is the largest part of a node's keys that any one other node has, for the worst node: it bounds the speed of a return.

| | 1 ring | 8 | 16 | 32 | 64 |
| --- | --- | --- | --- | --- | --- |
| Overlap, 80 founders | 86% | 29% | 19% | 12% | 10% |
| Overlap, 12 grown to 80 | 89% | 31% | 21% | 17% | 16% |
| Overlap, 1,000 after 2,000 replacements | 91% | 13% | 8.8% | 5.4% | 3.3% |
| Fullest node / mean, the same | 1.15 | 1.07 | 1.04 | 1.04 | 1.05 |
| Most rings on which two nodes are within 3 ranks, the same | 1 | 1 | 1 | 2 | 3 |
| Neighbours, the same | 12 | 95 | 191 | 370 | 650 |
| Chance that a permanent loss of 10% of 40,000 nodes at once takes a whole group, computed from 40,000 × R groups | 0.4% | 3.1% | 6.2% | 12% | 23% |

The expected number of lost records does not depend on the ring count. For a loss of 5%, the chance at 32 rings is 0.1%.

Costs, one run each on 8 cores, before the periodic comparison and the audits of small cells were tuned for many rings:

| | 1 ring | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| **200 idle, empty nodes, `hour` = 2m** | | | | |
| Open descriptors per node, nearly all connections | 102 | 182 | 228 | 244 |
| Private memory, MiB | 10.9 | 20.2 | 25.6 | 26.5 |
| CPU, % of a core | 0.27 | 0.40 | 0.49 | 0.81 |
| Sent, kbit/s | 6.9 | 18 | 31 | 59 |
| **`bench reclaim` with 150,000 records** | | | | |
| Seconds | 7.6 | 10.8 | 15.5 | 23.4 |
| CPU-seconds | 46 | 76 | 114 | 177 |
| Audits | 264 | 1,214 | 2,500 | 4,937 |
| Log bytes per deletion | 74 | 78 | 85 | 97 |

The idle cost is the periodic comparison, which a short `hour` makes frequent. With `hour` = 1h, 32 rings take 0.27% of a core and 4.2 kbit/s.
All four `reclaim` runs exceeded the read latency bound, with 48 processes on 8 cores, and at 16 and 32 rings some uploads failed. A small archive pays a fixed cost for each of many tiny cells.

**32 is the default.** Eight rings give most of the balance, and cost much less. But a return at 610 MB/s among 80 nodes needs the busiest neighbour to read 174 MB/s with 8 rings,
114 MB/s with 16 and 73 MB/s with 32, from a disk of 150 MB/s that also seeks and serves reads. With 32, `bench return` had no slack to that target. 64 gains little there, and doubles the neighbours and the exposure.
An emulated return with 40 nodes of 150 MB on 8 cores was void and took 8.5 times its roofline, so 8 and 16 were not compared that way.

## Unequal disks

A node is on a number of rings in proportion to its capacity, so every member of a ring has the same share of it, and no weights enter the placement rule.

A node that is too small for its certificate could join while the archive is small, and leave its groups when it is full. That would fail writes first, and full nodes would push their share onto their neighbours.
So the rule is static: below 75% of its share, a joining node takes nothing over. It applies only if the network file states a standard capacity. A default of 2 TB would have shut out every node of a small network.

## Prune log

Ring assignments in each intent would add 1.6 KB to its 1.7 KB. They follow the first intent of a file that needs them, which takes no new entry type and no further fsync.
A network with one ring still writes version 1, and the first release verifies those logs.

The Python verifier took minutes for the 4,000 small batches of one scenario. It now keeps a table of multiples for each public key.

## Churn without enough CPU

Three `stale-founder` scenarios at once (180 processes on 8 cores, leases of 5 s, 20 joins and 24 leaves each) do not converge at 32 rings. Leases lapse, the nodes are evicted or assume so,
and each then joins again. One run of three networks per row; a network has 60 nodes, and the counts were read at different times.

| Change | Converged | Lease acquisitions per network |
| --- | --- | --- |
| None | 0 of 3 | 312 to 422 |
| A new view looks for group exits only where eligibility has changed | Not when stopped | 254 to 331 |
| Also, a join runs one piece at a time after a slow failure or a lapse, and one more for each success | 0 of 3 | 324 to 374 |

The first change is kept: the simulator's step counts are identical, and view builds fell from 15% of a profile to under 3%. The second was dropped.
In the profile after the first change, the comparisons of joins took 24% and the answers to comparisons 24%. Most of both was the merging of long lists of former holders.
[congestion.md](congestion.md) has the causes and their fixes.

## Choice of positions at 7316e22

The protocol is correct for any positions, and the authority chooses them for balance. Founders are evenly spaced, in a different order on each ring.
A newcomer goes in the middle of a wide gap in a sparse neighbourhood, away from its neighbours on other rings and from its [failure domain](../../docs/authority.md#failure-domains). A member evicted in the last 7 days counts as present: if a newcomer took its gaps and it returned, the two would be neighbours on most rings.
