# The survey's verdict in a large network, and its capacity

**Problem.** The network's verdict was critical from 0.1% of the keys without a quorum, or any key below 3 live copies, and a warning from 2% of the members. With 5% paused and 170 of 40,000 down, 0.5% of the keys have 3 silent members, and about 12 of 1.28 million cells have 5. So the real network would always be critical. Most members also counted as needing attention, because a report's health included its neighbours' faults.

## Decision

The survey separates **stalls** (silent, not asked, without a lease, or catching up) from faults that last.

1. The old thresholds apply to the network as it would be if the stalled members answered. Lost copies and full disks get no allowance.
2. The tolerated share of stalled members is p = 7% + 3 standard deviations: 5.4% are silent, and the rest is for those that catch up, and a margin. More is a warning.
3. The share of keys without a quorum may be what independent stalls at p cause: the binomial tail, over the survey's own distribution of stored copies. More means that the stalls are correlated. The value at 1.5 p is critical. The loss of a tenth, beside the pauses, leaves 7% unwritable, which is critical from 1,000 members on.
4. A close group that is stalled as a whole, or over 5 ppm of the keys without a live copy, is a warning.
5. Failed requests count beyond 5 times that unwritable share, plus 30, because clients retry. That factor is an estimate.
6. A report's health is that of the member's own problems. Nodes of 216cdb68 still send their worst, so many of them can cause a warning.

Below 100 members p is 0, which gives the earlier rules.

**Rejected.** Raising the fixed thresholds to 2% would hide 10% of full members. A history of who was silent would tell pauses from outages, but each gateway would need repeated surveys. Warning for any key without a live copy gave 2 warnings in 60 ordinary surveys of 40,000, for cells whose 5 or 6 copies were all stalled.

## Measurements

Synthetic surveys (`go test ./internal/server/health -run VerdictOfLarge -v -surveys N`) have 5.4% silent, 0.5% catching up, 0.3% full, a deferred copy in 30% of the cells and two in 1%. The last three figures are assumptions.

| Members, rings | `ok` | `warning` | `critical` |
| --- | --- | --- | --- |
| 200, 32 | 998 | 2 | 0 |
| 1,000, 1 | 995 | 4 | 1 |
| 1,000, 32 | 997 | 3 | 0 |
| 10,000, 32 | 200 | 0 | 0 |
| 40,000, 32 | 198 | 2 | 0 |

A devnet of 210 processes had `hour` = 20m, 10 members always paused for 10 to 80 s, a kill and a join every 2 minutes, and 6 uploads/s. It ran before rule 4 was relaxed.

| | Surveys | Keys without uploads |
| --- | --- | --- |
| For 8 minutes | 39 of 39 `ok` | 0.1 to 1% |
| A tenth killed as well | 3 of 3 `warning` | 7 to 8% |
| A quarter killed | 3 of 3 `critical` | 35% |

Judging 40,000 reports takes 0.72 s instead of 0.42 s, on a busy machine. A relay that pauses after it has accepted a branch leaves nobody unsurveyed, which `TestSurveyCoversNetwork` now shows.

**Not changed.** A node's own verdict is still critical while one of its cells has no quorum. That was so in 15 of 440 samples of that run.

## K168: capacity that no share uses

The survey summed all disks, and showed "21% used, full in 4 days" while 89% of the keys refused uploads: 4 of 12 members had ten times the standard capacity, but the same share.
Now each member is full after the archive has grown by its free space over its share. The room is the growth at which the full ones leave 0.1% of the keys without a quorum, so one small disk does not limit it either. The same run shows 100% used.
Capping each disk at the standard capacity would have missed small disks, uneven shares, and networks that state no standard. The reserve for repairs still counts as room until a member reports `full`.

## K174: after an isolation

A node that was cut off for 70 s among 12 named healthy members as responsible for its failed uploads. After the heal it was critical for 15 s and warned until 59 s, from the window of failed requests and its neighbours' old failures.
It now names nobody once it knows that it is isolated, which takes 9 s. The first answer discards those failures, and it was `ok` 2 s after the heal.
