# K46: a repair under an upload limit transferred 3.5 times its size

Found by a tester, a model that did not write the code, at 42cce5c. Replies waited for seconds in the limiter's queue, which the probes overtake.
Receivers took them for overdue, and each repeat joined another such queue. 0a87434 had hidden the same fault by giving a test a link with a finite buffer; that link is unbounded again.

Each step, on the tester's repair of 70 MB at 1 MB/s per node, in one to three runs on a busy machine:

| Change | Bytes per byte | Seconds |
| --- | --- | --- |
| None | 3.6 | 38 |
| Overdue parts stay in their source's window and are repeated last; a late reply sets the latency at once | 2.2 to 2.3 | 21 to 22 |
| An overdue share moves only to a source that looks 4 times as fast | 1.4 to 1.7 | 15 to 16 |
| The timeout starts at the latest reply to an earlier request | 1.3 to 1.5 | 13 |
| No move while over 2 sources are late, and no move away from a source that delivers | 1.2 to 1.3 | 12 |

Postponing every deadline let one slow source delay a job by 0.8 s more than its test allows. So a part's deadline stays if another source has proved much faster.
The remaining repeats are such hedges, and those before a source's first reply.

**Tests.** `TestQueueThatProbesOvertakeCausesFewRepeats`, and `TestOnlyALargeCatchUpStepsBack`, which failed in 16 of 20 seeds on the restored link and now in none.

**Cost.** A lost request is noticed up to 1 s later while its source delivers others. Up to 8 small shares stay with a slow source that keeps delivering.
