# K125: one hung disk delayed each confirmation by 14 s

Found by testers, models that did not write the code, at aa26e3ce.

**How it showed.** With the filesystem of 1 member of 7 frozen, `/v1/confirm` took 14 s and a rerun of `put` 28 s. With 3 hung members a confirmation took 28 s, above the limit of 25 s.

**Cause.** The first round asked 5 members and waited its whole timeout for one that answered pings. The second round had a timeout of its own. Checks, receipts and batch reads also waited for such a member in every request.

**Fix.**

| Route | Now |
| --- | --- |
| Confirmation | It asks the other members at twice the time in which most have replied, from 0.25 to 3.5 s. The first requests stay pending, and one deadline of 14 s covers everything. |
| Receipts | A round does not wait for 1 or 2 members that can complete no record. |
| Check | A holder that was late gets 0.5 s instead of 4 s for the next 30 s, unless a record is not saved without it. |
| Batch read | A holder that was late gets no batch for 30 s. |
| Holder | It refuses a confirmation or a signature at once while its disk counts as hung. |

A check cannot cut its first wait: it counts copies, and a healthy hard disk may need 3 s. A fixed hedge for confirmations would make every request to hard disks read 7 copies instead of 5.

**Result.** On 7 processes, the confirmation took 0.3 s instead of 14.0 s, and the rerun of `put` 0.5 s instead of 28.1 s. Beside 3 hung members it took 14.0 s instead of 28.0 s.

**Cost.** A slow but healthy member causes up to 2 more reads per confirmed record, and can be missing from a check's count for 30 s, as "unfinished".

**Tests.** `TestOneHungDiskCostsOnlyAHedge`, `TestConfirmationEndsInTimeBesideThreeHungDisks` and `TestCheckWaitsForALateHolderOnlyIfARecordNeedsIt`.
