# Spare copies

Figures are from the capacity model, with 1,000 nodes, 300 hours and seed 1 unless stated.

## Problem

A node that a return displaces is the successor at the next departure. So it proves and deletes a copy, and fetches it again some hours later.
With 25 Mbit/s up, the network collapses.

## Design

| Question | Choice |
| --- | --- |
| Which copies? | Those for which the node is the 8th to 12th nearest member, whether a return or a newcomer displaced it. That follows from the member table, so nothing is saved and a restart keeps them. |
| Which go first? | The farthest, and then in key order. Newest first within a rank gave the same 12.0 Mbit/s and 67 ppm. |
| What does the protocol know? | Nothing. The scheduler skips their keys, and a released copy is ordinary surplus. A node that enters the group compares as any other. |
| Do they get new writes? | No. The node fetches those when it enters the group: at once if they are under 1/16 of the cell, and otherwise when its deferral ends. |
| Are they released when churn stops? | No. Proving 200 GB on every node takes hours, so the 30 minutes would be missed anyway, and the next departure would need them. That is why the default is none. |
| When is space short? | With under 1/16 of the capacity left for uploads, because a release needs proofs and takes time. |

## The last rank

25 Mbit/s up and 100 down, without pauses. Each cell has Mbit/s, and the ppm of keys under 5 live copies.

| Last rank | Limit of 200 GB | 300 GB | 400 GB |
| --- | --- | --- | --- |
| 9 | | 13.7; 124 | |
| 10 | 12.0; 67 | | 11.4; 52 |
| **12** | 12.0; 55 | | 10.9; 29 |
| 14 | 12.0; 56 | | 10.9; 28 |

The first two rows are from 82b1e83f, which always waits for an eviction, so the rows differ in more than the rank.
**Wrong guess: ranks 8 and 9 suffice**, since they have room for 300 GB. A node has only those of their keys that it once held, and joining members take ranks too.

## Results

2,000 nodes for 30 days, with 5% paused. The target was 14 Mbit/s and 60 ppm with 25 Mbit/s up.

| Limit | Uplink | Mbit/s | Under 5, ppm | Fullest node |
| --- | --- | --- | --- | --- |
| None | 100 | 22.8 | 125 | 68% |
| 200 GB | 100 | 12.4 | 33 | 78% |
| None | 25 | Collapses | | |
| 200 GB | 25 | 12.7 | 80 | 79% |
| 300 GB | 25 | 11.5 | 45 | 82% |

The fewest live copies were 2 in each. In the shorter runs with pauses and 25 Mbit/s up, a range fell to **1 live copy**, with either limit.
The model counts a stale spare as a copy, so records that were uploaded since the displacement have less protection than shown.

`TestFaultsAmongSpareCopies` passed with 200 seeds. Of 12 real processes with a limit of 2 MB, one that newcomers displaced kept exactly that and pruned the rest. The saving in traffic was not measured with processes.

## Four seeds on slow uplinks

`fenwick sim --nodes 2000 --paused 0.05 --uplink 25 --spare-bytes 200GB` gave 12.7, 12.1, 12.1 and 11.8 Mbit/s with seeds 1 to 4, and 80, 60, 64 and 63 keys per million under 5 copies.
So 14 Mbit/s is met, and **60 per million only in one seed**. Seed 1 has 50 without pauses, and 45 with pauses and 300 GB. A rerun of the rows with `--paused 0.05` gave the published figures.
