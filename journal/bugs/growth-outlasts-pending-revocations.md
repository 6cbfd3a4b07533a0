# Newcomers ended the effect of pending revocations

- **Symptom.** 5 members of a group are cut off and [revoked](../decisions/pending-revocations.md). After 14 joins at their keys, each side answered 404 for the other's new records.
- **Cause.** A revoked member stopped counting behind 14 active ones. That bound assumes that an active member has been confirmed by every side that can vote, but an activation surveys no revoked member.
- **Fix.** Just before it becomes active, a newcomer near a pending revocation pings the active members of the groups that it enters. If the revoked holders and the silent ones are 5, it signs a flag in its record, and does not count towards the 14.
  The evidence is in the member table, so restarts and empty disks need no rule. The flag lasts until the member's next activation.
- **Second fault, by reading.** A revoked majority can have evicted all 14. The bound now applies only while the counted members outnumber the pending revocations, as it did for founders.
- **Tests.** `TestGrowthDoesNotOutlastPendingRevocations`, `TestGrowthOutlastsFourPendingRevocations`, `TestNewcomerInAnOldGroupFindsItsQuorum`, `TestRevokedMajorityHoldsEveryKey`, and four mutations.

| Option | Why it lost |
| --- | --- |
| Such a newcomer stays joining | Built first. All 4 cases of `TestHandOverFollowsMembershipChanges` failed. With 7 active members nobody can leave or be evicted, and a hand-over waits for a dead member, which is a deadlock. |
| Skip the members that were admitted after the revocation | Operators are told to admit replacements first. And with turnover, 3 unrelated revocations would come to cover a whole ring. |
| The authority signs the member's key range | It has no table offline, and a later revocation of the rest of the side would see the newcomers. |

**Cost.** While 5 such members stay pending, older members near them depart and flagged ones replace them, so the range without absent votes and writes grows slowly. The alarm names `--accept-loss` throughout.

**By reading.** A newcomer makes no such check without a pending revocation. Up to 200 members its survey fails beside 5 silent ones. Above that it relies on the 32 or so affected members, which a side that can hold leases is unlikely to miss.
