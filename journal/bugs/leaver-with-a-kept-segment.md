# A leaver with an irreparable copy departed with restored records

- **Found by** a reviewer, a model that did not write the code, by reading. A simulator script confirmed it.
- **How it showed.** A truncated segment was completed under a running node, and had the only copy of a record. It also had an irreparable copy of another. The node finished its leave.
- **Cause.** A segment was scanned for restored entries only before it was freed, and an irreparable copy keeps its segment.
- **Fix.** `CheckRestoredData` scans the lost gaps and the tail of every remaining segment that can have any.
- **Two wrong alarms nearby.** "A store file was put back" outlasted the file after a canceled leave, because only a leave repeated the check. The node now repeats it once per lease while the alarm is raised.
  A departed or revoked node with a damaged copy said that it fetches good copies, and no longer does.
- **Tests.** `TestLeaverWithAnIrreparableCopyWaitsForRestoredRecords`, `TestRestoredFileAlarmClearsAfterACanceledLeave`, `TestOnlyAMemberPromisesGoodCopies`.
- **Cost.** Those scans, at the end of a leave that keeps a segment.
