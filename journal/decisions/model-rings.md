# Rings and deferred repair in the capacity model

All figures are simulated: 1,000 full-size nodes, hard disks, 100 Mbit/s, 5% churn for 10 days, 90% returning, seed 1.

## Problem

The model had one ring, a paced take-over and a clock that started at each take-over, so it could not judge rings or a repair delay. It now has both, and times surplus from the return.

## Joins that never ended

With 32 rings and the daemon's old activation rule, the network collapsed after 89 hours with 79% of its nodes joining. A node became active only once it had copied everything that it would hold as an active member.
Among 450 neighbours, evictions and other joiners add to that faster than the link copies it. No short benchmark shows this. I tried three rules:

- **a:** a returner takes over the cells on its disk before it has fetched what it missed.
- **b:** a joiner takes over a deferred cell without copying it.
- **c:** it becomes active without the shares that other joiners will take, and defers those.

| Rules | Nodes joining | Surplus late | Mbit/s | Keys under 5 copies |
| --- | --- | --- | --- | --- |
| None | Collapses | | | |
| b | 58% | 10.3% | 27.0 | 0.0057% |
| c | 36% | 9.1% | 29.6 | 0.0043% |
| b, c | 25% | 10.7% | 25.9 | 0.0053% |
| a, b | 42% | 1.7% | 26.4 | 0.0050% |
| a, c | 35% | 2.0% | 29.5 | 0.0042% |
| **a, b, c** | 24% | 1.6% | 25.6 | 0.0053% |

The daemon has all three. It applies rule a after one lease, which the model now does too; the table had no such wait.

My first runs gave returns of 13 hours with every rule. That was the model: each fetch took an equal share from 6 uplinks and waited for the busiest, and a returner makes 256 small fetches in a row. Sources now finish together.

## Each change by itself and together

From `internal/capacity/study.sh`. "Sequential" is 4.3 MB per seek instead of 324 kB.

| Sequential | Rings | Delay | Large return, median | Surplus late | Mbit/s | Keys under 5 copies | Fullest node |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No | 1 | None | 12.3 h | 91% | 24.5 | 0.030% | 97% |
| Yes | 1 | None | 2.3 h | 49% | 27.8 | 0.048% | 94% |
| No | 1 | 4 h | 11.1 h | 77% | 19.2 | 0.10% | 89% |
| Yes | 1 | 4 h | 2.2 h | 42% | 20.3 | 0.13% | 85% |
| No | 32 | None | Collapses after 129 h | | | | |
| Yes | 32 | None | Collapses after 96 h | | | | |
| Yes | 16 | None | Collapses after 164 h | | | | |
| Yes | 8 | None | 68 min | 22% | 41.1 | 0.0033% | 72% |
| No | 32 | 4 h | 5.2 h | 84% | 24.7 | 0.0040% | 69% |
| Yes | 8 | 4 h | 48 min | 8.2% | 23.3 | 0.0091% | 69% |
| Yes | 16 | 4 h | 38 min | 2.5% | 24.2 | 0.0053% | 66% |
| **Yes** | **32** | **4 h** | 41 min | 2.0% | 26.0 | 0.0043% | 66% |

Those collapses lose no record: rules b and c need the delay, so nodes stay joining. A lone return after 12 hours takes 126, 43, 24 and 19 minutes with 1, 8, 16 and 32 rings.

Under churn 16 rings are about as good as 32 here. The p99 of a large return is 12 hours even on SSDs. I presume that those are ranges whose groups have under 6 holders and wait for a joiner's link, and did not trace them.

## Removed

`--step-interval` and `--step-timeout` modelled the pacing that the daemon no longer has. The plots went with `study.py`.
