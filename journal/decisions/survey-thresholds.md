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

## A member with a new disk is no stall

A model that did not write these rules tested them on 204 processes with the real `hour`, 30% of them of 216cdb68.
It emptied 5 members of one group, and limited the other 2 to 100 kB/s. All 5 surveys were **`ok`, with 2 copies of those records**: the emptied members were "catching up", and so counted as holders of all their keys. With 2 TB that lasts for days.
The synthetic test had missed it, because its emptied members did not say that they were catching up.

A stalled member that answers now states the keys that it holds or had completed before its interruption, and only those count. The same run gives 5 of 5 `critical`.
The field is only in a survey's report, so probes do not grow. A flag for "started empty" would have missed a restart during the refill, and a partial loss. A member of 216cdb68 states nothing, and still counts in full.

## A node's own verdict

It was critical while any of its cells had no quorum: in 15 of 440 samples of the first run. A volunteer can do nothing about that.
From 100 members on, a node now reports only `neighbors_down` if all of these hold:

- No more neighbours are down than p, computed for their number.
- Every key has 3 live copies.
- Every cell would have a quorum with the neighbours that have been down for under 1.5 departure timeouts. A timer for the whole node would not do, because some cell is nearly always affected.

Failed requests that rule 5 explains are a warning at most, since one waiting client made an idle node critical.

| 204 members, 32 rings, 10 always paused | Survey | Critical nodes of this build | Of 216cdb68, in the same network |
| --- | --- | --- | --- |
| For 7 minutes, with 2 kills and 2 joins | 50 of 50 `ok` | 0 of 1,402 samples | 13 of 598 |
| A minute after 20 more were killed | 5 of 5 `warning` | 5 of 53 | 16 of 27 |
| A minute after another 30 | 4 of 4 `critical` | 49 of 55 | 25 of 25 |

So the loss of a tenth now shows in the survey, but on few nodes.

A second model read these rules. The 15 minutes were counted as 180 rounds of probes, which are up to 30 s apart while processors are scarce. So a cell without a quorum could read `ok` for 90 minutes. The tracker now has the time.
It left two gaps, found by reading only:

- A neighbour's 15 minutes start again with each answer, and after the node's own restart or isolation. So 3 members that answer once in 15 minutes stay ordinary.
- A stalled member states its interrupted cells as stored even if one has a damaged copy that it has no space to replace. Its report omits that cell once it has caught up.
On one ring of 202 members, with 5 paused and 5 killed and restarted in each of 14 rounds, 42 of 42 surveys and 1,000 of 1,000 samples were `ok`. Five members of a group that crashed with intact disks, beside 2 paused ones, gave a warning.

## K168: capacity that no share uses

The survey summed all disks, and showed "21% used, full in 4 days" while 89% of the keys refused uploads: 4 of 12 members had ten times the standard capacity, but the same share.
Now each member is full after the archive has grown by its free space over its share. The room is the growth at which the full ones leave 0.1% of the keys without a quorum, so one small disk does not limit it either. The same run shows 100% used.
Capping each disk at the standard capacity would have missed small disks, uneven shares, and networks that state no standard. The reserve for repairs still counts as room until a member reports `full`: with disks of 30 MB, a survey showed 75% used 50 uploads of 100 kB before the first 507.

## K174: after an isolation

A node that was cut off for 70 s among 12 named healthy members as responsible for its failed uploads. After the heal it was critical for 15 s and warned until 59 s, from the window of failed requests and its neighbours' old failures.
It now names nobody once it knows that it is isolated, which takes 9 s. The first answer discards those failures, and it was `ok` 2 s after the heal.
