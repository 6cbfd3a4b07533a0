# Two scripts that depended on their seeds

Both failed with seed 1 once the member table's new files had changed the order of the simulator's events. At 216cdb68 they fail with 1 and 5 of 16 seeds.

| Script | Cause | Change | Seeds that fail |
| --- | --- | --- | --- |
| `TestJoinerNamesTheMembersThatItAwaits` | While both a take-over and the activation were unconfirmed, the status named only the take-over, which was about to end. | The status names both. The script is unchanged. | 2 of 32, then 0 of 48 |
| `TestSpareCopyOfAFartherSuccessorIsTheSixth` | The script was wrong. Its second eviction takes up to 1.25 departure timeouts, and after one timeout of silence the [policy](../decisions/silent-members.md) copies the cell, before the rule under test applies. | The second member answers the successor's polls until it is evicted. The assertions are the same, and the mutation is still detected. | 11 of 32, then 0 of 48 |

So an ordinary eviction often counts as overdue. What a later threshold would save in traffic has not been measured.

## A mutation that its script no longer showed

`TestOverloadEndsWhileClientsGoOn` began to recover in time even if reads are never shed, so that mutation survived. Which change made it recover was not found.
The script keeps its assertions, and now also counts the read requests in the last 10 s of the slowdown. With 6 seeds, they are 164 to 217, and 526 to 896 with the mutation. The bound is the rule's one call for each member and second, 320.
