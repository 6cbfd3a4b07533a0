# A partition during a take-over

The first [promise check](promise-checks.md) had 48 violations in 99,600 simulator seeds. [simulator.md](simulator.md) has the fixes.

All 38 `not-found` and `catch-up` failures contain the fault "cut at a take-over", 5 of them with no other fault, in networks of ordinary size.
A fix changes the schedule, so a failed seed that passes afterwards is no evidence. That fault was therefore added to every round in a copy of the source,
with 0 to 2 random faults in place of 1 to 4, and run on new seeds from 600,001:

| Code | Failed seeds |
| --- | --- |
| 370ccf3 | 15 of 1,000 |
| A first, uncommitted fix: recently activated members do not carry a lease, and the split guard needs 4 uncovered holders | 4 of 2,100 |
| 7d2033a | 0 of 3,600 |

The logs of the 4 seeds that failed the first fix suggest three causes, none confirmed. In 2, two of the cut-off holders were lost and revoked, which leaves 3 uncovered. In 1, the cut-off side still voted after its eviction.
In 1, a node voted absent 1 ms after an evicted holder had begun to return. The `convergence` failures were not diagnosed here.
