# Which surplus is late under churn

All figures are simulated: full-size nodes, hard disks, 100 Mbit/s, 5% churn, 90% returning, seed 1.

## Problem

At 40,000 nodes the capacity model missed three targets: 1.26% of the surplus took over 30 minutes, 0.17% did so after churn had stopped, and transfers took 25.6 Mbit/s.
Nobody had traced those bytes. Once the model [followed the daemon's joins](model-fidelity.md), transfers fell to 22 Mbit/s and the late share rose to 3.3%.

## Causes

I classed each late range by its longest phase: until the take-over, until 6 members could prove, or in the disks' queues. 6,000 nodes, 30 days:

| Late share | Cause |
| --- | --- |
| 1.43% | The returner had been away for over 69 hours, so it lacked more than 1/8 of each cell, and took none over before it had fetched the rest. |
| 0.69% | A cell had another incomplete member, so the returner had to update it first. That waited behind the catch-up of all other cells, and then for a full step. |
| 1.19% | One neighbour's disk. After 24 hours the authority gave a departed member's gaps to one newcomer, on most rings. If the member returned, the two proved most of each other's returns for good. |
| Under 0.01% | Fewer than 6 provers |

**Wrong guesses.** The docs blamed the last row. I then blamed the returner's own disk for the third, but it was the long queue in only a tenth of the cases.

## Options

1,000 nodes for 20 days, each on top of the one before. Few returns are very long at this size, so the first two rows are noisy.

| Change | Late | Median large return |
| --- | --- | --- |
| None | 1.88% | 57 min |
| **Take a cell over with half of its bytes, not 7/8** | 0.99% | 58 min |
| **Publish a step once the cells on the disk are done** | 0.66% | 39 min |
| **Update the remaining cells before catching up on the others** | 0.37% | 22 min |
| The same, but with 3/4 of the bytes | 0.67% | 22 min |
| The same with half, and the first take-over after 1/8 of a lease | 0.34% | 19 min |

The last gains little, and would leave many more short returns with 6 voters. On 6,000 nodes for 30 days the three chosen changes left 1.75%, because the pairs of neighbours accumulate:

| The authority keeps the gaps for | 15 minutes | 1 day | 3 days | **7 days** |
| --- | --- | --- | --- | --- |
| Late | 1.05% | 1.75% | 0.83% | 0.36% |
| Large returns over 30 minutes | 50% | 50% | 29% | 20% |
| Keys under 5 copies | 0.0053% | 0.0052% | 0.0054% | 0.0055% |

A table of 40,000 members lists a departure for only a day or two, so the authority's ledger remembers the deadlines.

| Rejected | Result |
| --- | --- |
| A newcomer inherits every deferral in its range at each step | 19.9 Mbit/s instead of 21.9, but 7.2% late instead of 3.1%, and 0.0076% of keys under 5 copies |
| It inherits none | 0.0046% under 5 copies instead of 0.0052%, for 24.0 Mbit/s instead of 22.4 |
| A repair delay of 3 hours | 0.0045%, for 23.6 Mbit/s |
| A returner also takes the cells that a newcomer will take from it | 1.83% late instead of 1.78% |

## What remains

- A node that was away for over 11 days lacks more than half, and releases its surplus at link speed. One such return near the end makes up nearly all that is late after churn stops.
  Until the take-over, those copies are the seventh of their groups, and the model only times them from the return.
- With half a cell missing, the missed records have 6 copies for up to 17 hours instead of 4. After a second loss the successor copies them, as it does for any member that makes no progress.
- **Pauses defeat the repair delay.** A successor starts its copy if one of 6 members is silent at a poll. With 5% of the nodes paused, that is a quarter of all polls.
  Transfers then double to 44 Mbit/s, and 25% is late. [Real processes](emulated-churn.md) show the same copies. Waiting longer for a silent member was not tried: the share of keys under 5 copies has little room. [It was later](silent-members.md).
