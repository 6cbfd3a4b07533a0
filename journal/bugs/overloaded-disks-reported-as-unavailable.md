# Uploads to overloaded disks got 503, or a late 429

- **Found by** a tester, a model that did not write the code. With an fsync of 1.5 s on 4 of 10 processes and uploads of 64 kB, 120 of 7,500 (300/s) and 309 of 11,000 (550/s) got 503 after 25 s, although all members were up.
  It is a regression of 90e7110, the [backlog for each member](hung-disks-block-other-groups.md).
- **Cause.** A saved write left the backlogs of the 2 members that were still storing it, so later writes were admitted behind queues that nothing counted.
  A write that then failed counted as overload only on a full uplink.
- **Fix.** A copy that its member has reported stays in that backlog until the reply. Unreported copies do not, or requests lost in a partition would refuse uploads for 25 s after it heals.
  A failed write of any size gets 429 if a quorum has its copy or has answered `busy`, and a quorum has given a receipt for it or, in the last 12.5 s, for another write. Hung disks still give 503. The error names the members that are still storing.
- **Test.** `TestWriteBehindTheCopiesOfSavedWritesIsRefusedEarly`, `TestEndedWriteStaysInTheBacklogOnlyWhileItIsBeingStored`, `TestWriteTimeoutDistinguishesOverloadedFromHungDisks`, `TestLargeWriteThatTimesOutOnOverloadedDisksIsBusy`,
  `TestReportedCopyCountsAfterItsRequestTimesOut`, `TestMemberWithAFullQueueIsResponsive`. On processes, through one gateway, one run each:

| Uploads | Result | 9f7c061 | With the fix |
| --- | --- | --- | --- |
| 7,500 of 64 kB, 300/s | Refused after 25 s | 525 | 0; the latest after 9.9 s |
| | Saved in groups with 3 or 4 slow disks | 1,376 | 1,097 |
| 11,000 of 64 kB, 550/s | Refused after 25 s | 750 | 0; the latest after 9.5 s |
| | Saved in such groups | 1,847 | 521 |
| 420 of 2 MB, 14/s, fsync 2.5 s | 503 | 274 | 52 |
| | Saved in groups with 3 or 4 slow disks | 6 | 79 |

- **Cost.** Groups that can do without the slow members keep their backlogs full, so fewer uploads to the other groups are saved. Disks that hang in the last 12.5 s of a write give it 429 instead of 503.
- **Failed attempt.** Reusing `isAwaitingDisks` left 5 of 11,000 with 503, because a request can time out at the same instant as its write.
- **Open.** A node counts only its own small requests. Through 6 gateways at 200/s, 2,843 of 8,000 uploads failed after 25 s, 1,165 of them with 503. With forwarded writes at 300/s, 363 of 7,500 got 429 after 25 s.
  Of the large uploads above, which include the fix of [their repetition](large-uploads-repeated-on-slow-disks.md), 100 failed after 25 s. A fix needs members that report the delay of their disk queues. `TestWriteBehindAnotherGatewaysCopiesIsRefusedEarly`.

**The open case is fixed** by the credits of [the flow controller](../decisions/flow-control.md).
