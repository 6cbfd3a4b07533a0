# 100,000 seeds on each ring count

At 8a09f1b, with signatures replaced by a hash through a build overlay, which saves processor time. Seeds start at 91,000,000 for one ring and 92,000,000 for 32.
Nine chunks of 100 seeds on 32 rings had not finished when I stopped the machines, and are not counted; 100 seeds from 92,200,000 are. The last section has the next campaign.

| Rings | Seeds | Needed a revocation | Failed |
| --- | --- | --- | --- |
| 1 | 100,800 | 2,363 | 3 |
| 32 | 100,000 | about 2,500 | 4 |

## Three unlogged losses of a copy

`logged-first` failed in 91029456, 92009845 and 92033657. In each, the store had a record twice, and a fault unlinked or truncated the newer copy within 15 ms of its fsync. The store then discarded the older one.
In 92009845 the node was stopped meanwhile; the order of the writes suggests that its restart synced a tombstone from before the stop.

So the pruner deleted nothing, and the result is that of the same fault a moment later. Each node detected the loss, and at least 5 other holders remained.
With that assertion disabled, the two seeds on 32 rings pass. A path check just before a sort removes its inputs would narrow the window, but cannot close it.
My first guess, a reused buffer after a short read, was wrong.

## Four without convergence

In 91070204, 91070687 and 92038924 a possible-loss alarm about evicted members remains, as in [a known case](forgotten-evictions.md); I did not confirm the same cause.
In 92023209 a node counts 9 active members instead of 10 and stays unsynchronized. That is not diagnosed. None of the four gave a wrong answer.

## The campaign at 1c66dc2

Seeds start at 97,000,000 for one ring and 98,000,000 for 32. Faster machines went on with seeds from 99,000,000, and I stopped all of them near the total.
The chunks of 32 rings that were then unfinished are not counted, and had printed no failure.

| Rings | Seeds | Needed a revocation | Converged after 30 scaled minutes | Failed |
| --- | --- | --- | --- | --- |
| 1 | 100,000 | 2.2% | 0.19% | 97084295 |
| 32 | 100,653 | 2.4% | 0.22% | 98010489 |

Neither failure changed the daemon. The first is a 404 with a lying member, for which an exemption became **looser**. The second is a defect of the simulated disk.
The [independent check](promise-check-1c66dc2.md) accepted both changes. Only those two seeds and samples of the others were run again.

## Seven seeds with a lasting alarm

Each was replayed at a commit where it fails, with a log of every verdict. None gave a wrong answer. All but 400988 are aged.

| Seeds | Cause of the alarm | Why the check failed |
| --- | --- | --- |
| 7000018, 9023, 5200043 | 6 of 13 members leave at once near old evictions, which leaves 2 checkpoints: `TestKnownBugFiveReplacedMembersNearAnOldEviction`. | With 7 members left, one cell spans the ring. The search for its faulty holders began at its bounds, which are one point, and missed the leavers opposite. It now counts the members within a cell too, which changes no other cell. |
| 9032 | The same, by 3 leaves and 2 losses | The operator read the alarms once, while they named no remedy because an eviction was recent. It now reads those again. |
| 5200003 | A loss while every member leaves, after a lost member had outlasted its grantors | The operator read the alarms once, before the revocation of that member let them rise. It now reads them again, with the same conditions. |
| 7000337 | 4 disks are emptied while 5 newcomers join: `TestKnownBugNewcomerDisplacesTheThirdCheckpoint` | No exemption covers it, so such a seed still fails. |
| 400988, with batches | [An earlier crash of a displaced member](../bugs/k74-undecided-cells.md#what-the-baseline-did-not-decide) | The same |

`campaign.sh` printed a failure of `TestSeedsWithBatches`, but neither named its seed nor failed. It now does both.

Of 7,400 later fresh seeds, 11001327 had the whole-ring miscount. 31001536 still fails: a member is destroyed while 3 others and a newcomer return from evictions, as in `TestKnownBugReturnersBesideADestroyedMember`, and the check does not count a newcomer's eviction as a fault.

## The campaign at 23a98cf3

No seed showed a loss, a wrong answer or an early deletion beyond the exemptions. Those include a write quorum with a forged receipt, in 174 fresh seeds, 5 aged ones and 2 on 32 rings.

| Tier | First seed | Passed | Needed a revocation after an alarm |
| --- | --- | --- | --- |
| Fresh | 41000001 | 19,997 of 20,000 | 387 |
| Aged, `-sim.departures 2000` | 41100001 | 499 of 500 | 18; 14 accepted the loss of old departures |
| `-sim.rings 32` | 41200001 | 300 of 300 | 8 |
| `-sim.founders 210` | 41300001 | 48 of 48 | 0 |

Each failure is a lasting `possible_loss` alarm, and was replayed in the build of `campaign.sh` with a log of each verdict's faulty holders. The check counts 4 of those, and the nodes at least 5. These seeds still fail.

| Seed | Faulty holders | Known issue |
| --- | --- | --- |
| 41012364 | 6 members crash, and one outside the group is destroyed. In the reported cell 4 are in the group, and 2 had been displaced about a second earlier. | `TestKnownBugLossBehindACrashedGroup` |
| 41005876 | 4 members and a newcomer return from evictions, and one outside the group is destroyed. The check does not count a newcomer's eviction. | New: `TestKnownBugLossBehindFiveReturners` |
| 41013153 | 1 destroyed and 3 crashed. The fifth is destroyed too, but had been displaced a round earlier. Other displaced members still name it, and 2 joins make those sources. | New, with the cause of `TestKnownBugDisplacedMemberCountsAnEarlierCrash`. It has no test: the control of my script raised the alarm too. |
| Aged 41100396; 2381 with `-sim.departures 200` | 4 destroyed or crashed, and a newcomer. After two snapshots it doubts its earlier tenures until a comparison is complete or has no silent holder. Before that, another node names it as a former holder. | New: `TestKnownBugDisplacedNewcomerCountsAsFaulty` |

None is attributed to 4b040d89, 70e4317b, aaf9a31b or 31ebbc1f. The seeds pass at 5b2281b8, before those commits (41100396 was not run there), but any changed message changes a seed's run.
Both new tests show their stalls at 5b2281b8 too. For 41012364 and 41013153 the evidence is only the log: each faulty holder had crashed or was destroyed.
