# Uploads to overloaded disks got 503

- **Found by** a tester, a model that did not write the code. With an fsync of 1.5 s on 4 of 10 processes and uploads of 64 kB, 120 of 7,500 (300/s) and 309 of 11,000 (550/s) got 503 after 25 s, although all members were up.
  It is a regression of 90e7110, the [backlog for each member](hung-disks-block-other-groups.md).
- **Cause.** A write that timed out counted as overload only on a full uplink, never on slow disks.
- **Fix.** It gets 429 if a quorum has reported its copy, and a quorum has given a receipt for it or, in the last 12.5 s, for another write. Hung disks still give 503.
- **Test.** `TestWriteTimeoutDistinguishesOverloadedFromHungDisks`, `TestReportedCopyCountsAfterItsRequestTimesOut`. On processes, neither load gave a 503 (1 run each).
- **Cost.** Disks that hang in the last 12.5 s of a write give it 429 instead of 503.
- **Failed attempt.** Reusing `isAwaitingDisks` left 5 of 11,000 with 503, because a request can time out at the same instant as its write.
- **Limit.** Admission is unchanged, so these uploads get their 429 after 25 s, and its text lists the late members as not responding.
  The probable reason, not traced, is that a saved write leaves the backlogs of the 2 members that still owe their receipts.
