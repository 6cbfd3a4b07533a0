# Making the capacity model follow the daemon

## Problem

The model was 14 to 27% faster than `bench return`, had never been compared with processes under churn, and needed 4.7 CPU-minutes per day of 40,000 nodes.

## What differed

I compared it with the daemon's code, rule by rule. No constant was fitted.

| The model had | The daemon has, and the model now |
| --- | --- |
| A take-over of each range as soon as it is copied | Steps of 1/32 to 1/4 of the range, or 32 GiB |
| A take-over of every stale range after one lease | Only of those that lack little, and whose 6 other members are complete; a poll per lease |
| A repair at the instant of a second loss, which ended again with that outage | A repair from the next poll on, for good. Of two successors the nearer one copies |
| One deadline per range | One per successor, which a newcomer inherits |
| Two audits per node | 32, of up to 256 MiB |
| No pushes | A pruner that lacks proofs ends the deferral, and goes first |
| Newcomers in the best gap of each ring | The authority's discount for shared neighbours. Without it, 1.4% of the surplus waited for a disk among 1,500 nodes; with it, 0.3% among 1,000 |
| No pauses and no time scale | `--paused` and `--hour`, for the comparison with [emulated churn](emulated-churn.md) |

Together these moved a return among 80 machines from 12.1 to 14.0 s, against a measured 14.0, and one on a single ring from 52.1 to 63.7 s, against 66.9 and 70.9. I did not separate their shares.
[docs/capacity.md](../../docs/capacity.md#calibration) has the current comparison.

## Speed

CPU seconds per simulated day of 40,000 nodes, on a machine whose other cores were all busy. The model waits for memory, so that load slows it.

| Change | Seconds |
| --- | --- |
| Before | 282 |
| Each node keeps the priorities of its missing ranges, which had been half of the profile. Replicas lie inside their range. Rings are linked lists with a heap of gaps | 69 |
| Later events in lists of 30 s instead of one heap; one download for several small updates; a loop that reads a node's ranges ahead. The neighbour rule was added too | 58 |
| Not kept: huge pages for the whole heap, which Go offers only through a raw system call | 15% less |
| Not kept: reading nodes and ring neighbours ahead | 8% less |

These are for the first two days. Later ones take about 80 s, because list neighbours no longer lie together in memory, so 30 days took 40 CPU-minutes against a goal of 20.
Fewer and larger ranges would be faster, but a download cannot be interrupted in the model, and one of 4 GB already takes 8 minutes.
