# An independent check of the promises, from e6934d51 to d488d860

The problem: the project's checker was written beside the code. A model that wrote none of the product listed the promises, recorded them with its own client, and judged the record with its own checker, which parses prune logs and receipts from the documented formats.
It then read the rules that have changed since a6acd1e, and attacked them with directed faults. All verdicts are model-labelled.

**The recorded runs broke no promise. The directed faults found 6 bugs, 2 of them wrong 404s.**

## What is promised, and how it was checked

| Promise | Check |
| --- | --- |
| P1 | An acknowledgement names 5 distinct, reachable members of the group. Each has the record in its next disk listing, or has logged its deletion. After a power loss of all, 5 disks have every saved record. A search of the files finds the bytes of each listed one. |
| P2 | A read of a saved record succeeds, unless the gateway or 3 of the group are joining, leaving, or within 10 s of a fault (30 s of an eviction). |
| P3 | Whole and ranged reads return the right bytes, and a saved record never gets 404. |
| P4 | Each deletion has 6 valid signatures of its group, the true digest, a new nonce and an age under 2 s. No stable nearer member is omitted, and each prover keeps its copy. |
| P5 | A copy leaves a disk only with a signed entry in its log. |
| P6 | 30 scaled minutes after the last join, every record is on exactly its group, and each store is within the documented overhead. |
| P7 | At its first vote, a restarted node has every earlier record of its range. |
| Batches, `confirm`, `check` | P1 to P3 for each frame, in order. What is confirmed counts as saved, and a prover must keep its copy. |
| Receipts | 5 valid signatures with the right size and time, whose signers keep their copies |
| Notaries, `--strict` | No group is contradicted. `--strict` fails exactly if one is unverified. Only nodes that lost their logs are accused. |
| Clean stops | After SIGTERM to all and a start of all but one, missing keys get 404, without an alarm. |
| Retirement | Snapshots are signed during the faults. No retired holder's record gets 404. |
| Rolling upgrades | P1 to P7 while each node changes its binary |
| Invitations | Two applicants race for each code, and the loser may retry after a power loss of the registrar. One is admitted. |
| Allowances, tokens | Acknowledged bytes stay within the limit, plus what a power loss may forget. A write without a token gets 401. |
| Denylist | That gateway never stores, returns or attests a listed key. |
| Spare copies | They are within `spare_bytes`, and on the 8th to 12th nearest members. |
| Domains | No group has 3 members of one. |

## Recorded runs

Each run had 15 founders on 4 shared cores, `hour` = 1m, and 150 open-loop requests per second to random gateways for 2 to 5 minutes. Every node had its own ext4 loop device.
The faults were kills, clean stops, pauses, two-way and one-way cuts, hung, full and failed disks, joins, leaves and power losses, on 1 to 4 adjacent nodes or on all. A power loss shuts the filesystem down without a flush.

| Commit | Rings | Also | Faults of a node | Acknowledged writes | Reads of saved records | Judged for P2 | Deletions | Groups verified |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e6934d51 | 32 | Newcomers on one ring | 87 | 12,684 | 30,604 | 16,868 | 46,210 | 94% |
| e6934d51 | 1 | Emptied and restored disks | 121 | 14,139 | 37,244 | 17,303 | 39,920 | 99% |
| c890f898 | 4 | Power losses during audits, forwarded writes | 298 | 5,592 | 14,634 | 3,070 | 10,564 | 38% |
| 4f0b08b7 | 32 | Spare copies, a rolling upgrade from e6934d51 | 135 | 13,310 | 32,827 | 18,043 | 19,577 | 97% |
| 97376360 | 32 | Emptied and restored disks, forwarded writes | 94 | 13,938 | 32,468 | 21,629 | 30,400 | 100% |
| 3965e251 | 1 | Power losses during audits | 407 | 7,168 | 17,462 | 2,978 | 17,566 | 63% |
| d488d860 | 32 | | 60 | 10,031 | 22,295 | 15,570 | 12,828 | 100% |

Each converged by the first look, 5 s after its last join. 90 audits were cut between their intent and their outcome. In the first run, every unverified deletion came within 3 s of a power loss of all notaries.

The checker reported two violations, and I changed my tools for both:

- **A token exceeded its quota.** The manual said that a power loss forgets half a minute of usage, but this kernel writes back after 10 minutes. The manual now names that dependence. With that window, these runs say nothing about quotas; a directed run does.
- **A SIGTERM ended a node without a seal.** It came 1 ms after the process had started.

### The checker can fail

| Control | Violations |
| --- | --- |
| A build without the store's fsync | P1 (3,637 copies), P3 (13 reads), P4, P5, P6, receipts |
| A build without the prune log's fsync | P5 (3,603 copies), P1, receipts, the audit |
| 17 falsifications of a history, one per check | All are caught. One was first missed, because it emptied a listing that no acknowledgement preceded. |

## Directed faults

| Sequence | Runs | Result |
| --- | --- | --- |
| A revocation arrives in the network file, at a clean restart or an upgrade | | [**Wrong 404**](../bugs/revocation-in-the-network-file.md), fixed |
| One absent member has the last copies. The others lose disks, stores or checkpoints, restart, join, leave and retire it. | 117 | [**Wrong 404**](../bugs/upgrade-with-older-stores.md) in 3 upgrades, open. 4 early runs lacked the `accept-loss` that a forced snapshot needs, as many later ones did. |
| Random faults that destroy nothing, also upgrades from all three releases with full disks and power losses | 104 | 88 passed, and 8 hit faults of my driver. 1 still reported full neighbours 10 s after they had space; later runs allowed 45 s. 6 failed an audit as documented, for a log that was too large to keep or came from 42cce5c; one of those showed a [false `full`](../bugs/refused-log-reported-as-full.md), fixed. In 1, a checkpoint without a list had replaced one with a list, and a power loss left `possible_loss`; 23d6dab6 fixed that. |
| A registrar's disk fills during a join | | [It refused everyone until its restart](../bugs/registrar-after-a-failed-write.md), fixed |
| A gateway's disk fills | | [An invalid line in the access log](../bugs/partial-access-log-line.md), fixed |
| 8 or 9 of 20 are revoked behind a partition. Both sides write, while up to 20 join. | 9 | No 404, and every record is handed over |
| Pruners' disks hang before the commit, while members join and leave | 2 | 330 deletions in a changed group, each with 6 provers in it. 1,708 proved copies were kept. |
| 72 departures, a registrar's own 2 snapshots amid power losses, and a return of 9 founders with their first disks | 1 | All 72 retired; 8,659 records readable |
| 2 hung or paused peers, also after a hang of all disks or a pause of 6 | 1 | No failed request, and none above 0.2 s |
| An allowance of 100 records, and 12 stops, kills, full disks or power losses | 2 | 100, 100, 100 and 136 accepted; the last may be 175 |
| A token's quota across kills and stops, and its revocation before a power loss | 2 | Exact; 401 |
| 24 nodes in 6 domains | 2 | At most 2 of a domain, for 20,000 keys |

Reading found the first and the registrar's bug.

## Not covered

- Only read: disputes (the return of the founders may have caused some), both changes to the witnesses of an eviction, the index of distant holders, and the exclusion rule in shared reads.
- Networks above 40 members, and so collectors and relayed misses; `network recover`; a raised feature level; lying members; lossy links; XFS and btrfs.
- A disk that tears a block, or whose reads hang.

# The same check on the final code

Another model that wrote none of the product repeated it with that client and checker, from f9a6f465 to e39163f1, the last change to the daemon. The list of promises above still matches the design and the docs, with the rate limits added. All verdicts are model-labelled.

**No promise was broken** in 10 runs, with 110,441 acknowledged writes, 275,224 reads of saved records, 272,627 deletions and 23,913 receipts. The setup was as above, with two runs at a time on 4 cores.

| Commit | Rings | Also | Faults of a node | Acknowledged writes | Reads of saved records | Judged for P2 | Deletions | Groups verified |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f9a6f465 | 32 | | 96 | 12,913 | 32,790 | 19,755 | 50,159 | 95% |
| f9a6f465 | 1 | Emptied and restored disks | 100 | 12,917 | 31,408 | 19,526 | 22,058 | 100% |
| f9a6f465 | 4 | Power losses during audits, forwarded writes | 583 | 6,672 | 19,204 | 2,775 | 17,307 | 32% |
| f9a6f465 | 32 | Spare copies, a rolling upgrade from aa26e3ce | 134 | 13,396 | 33,330 | 16,687 | 23,088 | 85% |
| f9a6f465 | 32 | Emptied and restored disks, forwarded writes | 93 | 12,085 | 30,774 | 16,478 | 35,686 | 100% |
| f9a6f465 | 1 | Power losses during audits | 470 | 6,351 | 17,742 | 3,765 | 18,579 | 52% |
| 64b7a686 | 32 | A rolling upgrade from f9a6f465 | 112 | 12,632 | 31,291 | 16,839 | 35,324 | 100% |
| 64b7a686 | 1 | | 113 | 10,364 | 25,085 | 12,595 | 23,456 | 85% |
| e39163f1 | 32 | | 74 | 11,308 | 26,307 | 16,711 | 27,576 | 100% |
| e39163f1 | 1 | Emptied and restored disks, forwarded writes | 85 | 11,803 | 27,293 | 17,141 | 19,394 | 100% |

Each converged by the first look, 5 s after its last join. 216 audits were cut between their intent and their outcome. The checker has two new checks:

- **Only a node that has lost its log is accused.**
- **Verified groups.** The unverified deletions are at most those with all 3 notaries down at some time from 3 s before to 5 s after, plus 1% of the rest. This bounds counts, not single deletions, and omits the runs with lost disks.
  I chose that window after the first 4 runs. It is narrower than that of `fenwick-check`, which is 10 s before and 20 s after.

It catches all 18 falsifications of a history. A build without the store's fsync violated P1 (3,992 copies), P3 (24 reads), P4 to P7 and the receipts.

## Directed runs at 64b7a686

| Promise | Faults | Result |
| --- | --- | --- |
| An invitation admits one node | 48 joins under load. The registrar is killed or loses power as it writes, or at a random moment, and a second applicant then tries the code. | Exactly one each time: 17 had finished, 12 retried, 4 kept the code against the second applicant, and 15 lost it to that one. No serial or position repeats, and all became active. |
| The same | The registrar's disk is full. | A clear refusal, and the code works afterwards. |
| Domains | Those joins, in 6 domains; 24 nodes of a devnet | At most 2 of a domain in the groups of 30,000 keys |
| An allowance of 100 records | 12 stops, kills, full disks or power losses | 100, 100, 100 and 149 accepted; the last may be 175. |
| Tokens | Kills, stops and power losses | The quota is exact, and a revocation lasts. On a full disk, `token revoke` fails with the cause, and the token stays valid. |
| Rate limits | A flood without a token, with 2 members down | 96 keys checked, against a burst of 128. 128,600 keys read in 4.5 s, against 130,000. A token's requests all succeeded right after it. |
| Receipts | All nodes are off. | It verifies, and each of 5 alterations fails. |
| P3 at an upgrade from a6acd1e or edc7aa7 | Older stores, and the last copies on an evicted member | 503 until it returns |
| The [directed faults](safety-rule-check.md#a-fourth-check-directed-faults-for-the-rules-that-were-only-read) for safety rules | 8 runs | No wrong answer |

## Not covered

- A rolling upgrade between releases, and a raised feature level: a6acd1e cannot connect to this build, and only level 1 exists. Both upgrades above are between builds of this release.
- Token quotas in the recorded runs, for the reason above; P2 for the 36 to 86% of each run's reads that had too many nodes down or a gateway down.
- Networks above 45 members, lying members, lossy links, records above 1 MiB, and filesystems other than ext4.

# Seven more runs, after three later commits

A third model that wrote none of the product ran that client and checker, on d03ccb28 and 2b0c7bc5. **No promise was broken** in 61,820 acknowledged writes, 145,525 reads of saved records and 144,002 deletions. All verdicts are model-labelled.
The faults lasted 100 to 210 s. Two or three runs at a time shared 4 cores with the [directed faults for those commits](safety-rule-check.md#a-fifth-check-congestion-after-a-partition-and-groups-of-three). Those found a regression in d03ccb28, which 2b0c7bc5 fixes.

| Commit | Rings | Also | Faults of a node | Acknowledged writes | Reads of saved records | Judged for P2 | Deletions | Groups verified |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d03ccb28 | 32 | | 95 | 12,274 | 28,990 | 17,722 | 26,716 | 98% |
| d03ccb28 | 1 | Emptied and restored disks, forwarded writes | 96 | 10,975 | 26,749 | 11,170 | 41,524 | 94% |
| d03ccb28 | 4 | Power losses during audits, forwarded writes | 346 | 6,026 | 16,204 | 3,685 | 12,264 | 44% |
| d03ccb28 | 32 | Spare copies, a rolling upgrade from e39163f1 | 99 | 10,972 | 25,582 | 13,486 | 9,637 | 100% |
| 2b0c7bc5 | 32 | | 59 | 8,057 | 17,577 | 11,292 | 16,435 | 100% |
| 2b0c7bc5 | 1 | Emptied and restored disks, forwarded writes | 41 | 8,460 | 18,387 | 9,700 | 24,805 | 100% |
| 2b0c7bc5 | 4 | Power losses during audits | 325 | 5,056 | 12,036 | 1,403 | 12,621 | 48% |

Each converged by the first look, 5 s after its last join. The audits accused only nodes that had lost their logs. 5 writes got the documented 500, from gateways with failed disks.
The limits of the previous check apply, and the checker's controls were not repeated.
