# K132: reads got 429 on an idle link

- **Found by** a model that did not write the code, which traced the [run on 1,000 nodes](../decisions/full-size-baseline.md). There 1,600 reads failed, nearly all with 429.
- **Causes.** The first was known. The other two showed in the simulator, with full-size records and round trips of 80 ms.
  1. The windows of reads took a wait for the processor for a queue on the link. A smaller window does not shorten that wait, so they shrank to a few reads, each charged 64 KiB.
  2. Above a congestion of a sixteenth of a lease, a node shed all but one call a second, the first request of each read included.
  3. A transfer sent at most 8 paced requests for each wake-up of its task. A record of 2 MB needed 20 wake-ups, and could miss its deadline.
- **Fix.**
  1. While reads wait, the link's timer measures how late it wakes up, including the run queue and a wake-up that is still overdue. That share of each latency is service time, and is taken off the congestion. The congestion is also at most the least latency of the last 3 to 6 s, because a queue on the link delays every reply.
  2. The first 3 requests of a client's read are not shed while half of the node's lease remains.
  3. The requests that were due while the task waited leave at once, within the peers' windows.

## Results

`scheduling_delay_refuses_reads.py`, one run each: 36 of 700 reads got 429 before, and none with fixes 1 and 3. The final median fell from 3.7 to 2.9 s.

In the simulator, one of 40 members gets 400 reads at 5 a second. The delayed members run for 10 ms after each delay, which varies by a quarter. Cells are failed reads; p99 in s. Each column adds to the one before.

| Delayed; delay; `hour` | Before | Fix 1 | Fix 3 | Fix 2 |
| --- | --- | --- | --- | --- |
| The entry node; 1 s; 10m | 0; 7.6 | 0; 7.6 | 0; 4.1 | |
| The entry node; 2 s; 10m | 37; 19.7 | 0; 14.3 | 0; 8.0 | |
| The entry node; 4 s; 10m | 109; 22.9 | 6; 20.1 | 0; 16.4 | |
| All others; 4 s; 10m | 10; 17.3 | 0; 9.1 | 0; 11.8 | |
| All; 4 s; 10m | 161; 25.7 | 9; 21.0 | 1; 20.4 | |
| The entry node; 2 s; 3m | | | 71; 10.5 | 0; 8.3 |
| All others; 3 s; 3m | | | 103; 8.7 | 0; 6.4 |
| All; 3 s; 3m | | | 90; 15.3 | 0; 15.4 |

Without the timer of fix 1, and with all else, 12 and 49 reads failed in the two rows of 4 s that delay the entry node.

## What failed

The time until all members vote in the set-up of `TestOverloadEndsWhileClientsGoOn`, in 6 seeds:

| The first 3 requests are exempt | Seconds |
| --- | --- |
| Never | 59 to 84 |
| Always | 131 to 201 |
| While the node has a lease | 78 to 106 |
| **While half of the lease remains** | 67 to 78 |

Fix 1 at first also charged a first request the smoothed size of the replies, and the results above include that. It [delayed refusals](small-reads-widen-the-read-window.md), and was undone.

Not built: the bytes in flight, divided by the link's best rate, as the delay that a queue explains. A link that has become slower, or that many nodes share, would look idle.

## Cost and limits

- A gateway whose own clients fill its processor keeps more reads in flight, up to its read budget.
- A read takes 2 to 4 turns, so at a delay of 6 s some exceed their 18 s: 2 of 400 with the entry node delayed, and 62 with all other members. The latter looks like a full shared link.
- **Tests.** `TestSchedulingDelayRefusesNoRead`, `TestReadsOfAllSizesOutlastASchedulingDelay`, `TestInitialWindowOfADownlink`, `TestOnlyADelayThatTimersDoNotShareRefusesReplies`.
