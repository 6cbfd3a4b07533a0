# A member missed both the join and the revocation of a newcomer

- **Found by** a tester, a model that did not write the code, at 42cce5c. A newcomer displaced a member that was cut off for 4 s, took part in a write and was revoked. With the other holders evicted, every gateway answered 404.
- **Cause.** The displaced member learned only of the revocation, so it never left the group and stayed complete: a third complete member without the record. Skipped records were allowed for only after an eviction or a leave.
- **Fix.** A revoked member that the view did not have as active is a former holder of the node's keys near it, and the node enters anew the groups from which it would have been displaced.
- **The same mistake** was in the rule for leavers, which tried one at a time. Those that arrive together now displace the node together. Two that arrive in separate views do not, so the sixth member of a group can still stay complete if it misses both joins and learns of the leaves one at a time. The members that saw it return report it as an [entrant](k69-lying-successor.md), so rule 1 does not count it. That is by reading, and was not scripted.
- **Tests.** `TestUnseenRevokedNewcomerEndsCompleteness`, `TestUnseenLeaversDisplaceTogether`.
- **Cost.** After the revocation of a member that was not active, the seventh member of each of its groups gives no absent vote there until it has compared again.
