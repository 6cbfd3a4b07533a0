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
