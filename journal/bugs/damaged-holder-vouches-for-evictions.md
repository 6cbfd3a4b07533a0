# 404 after a holder with a damaged copy had vouched for evicted ones

- **Found by** a tester, a model that did not write the code, as a lead. It got no 404 on processes. The simulator reproduced one.
- **How it showed.** Of a record's 5 holders, 4 were evicted and the fifth had a flipped bit. The other 6 members of the new group were destroyed and revoked, and the fifth holder's lease lapsed.
  Once it had stopped too, reads got 404 although the 4 had intact copies.
- **Cause.** The fifth holder had completed the cell and dropped the 4 as former holders. The new members took it for suspect, but still accepted its history as an account of those evictions, and completed the cell by rule 3.
- **Fix.** A source that lacks a record which it lists or wants has no history in that comparison (`Report.MarkLostRecord`). A node applies that to itself while it knows of a damaged copy in the cell, and then resolves no eviction.
- **Not enough.** The tester's suggestion, which is the second part alone, leaves the 404 if the bit flips after the holder's comparison.
- **Tests.** `TestDamagedHolderAccountsForNoEviction`, `TestSourceWithALostRecordAccountsForNoEviction` and `TestDamagedHolderKeepsItsEvictedHolders`.
- **A masked mutation.** Since [3 sources need a history](liar-accounts-for-evictions.md), the first of those tests passes without the fix. `TestDamagedHolderAmongSnapshotsAccountsForNoEviction` fails without it, because the other members are restored instead of destroyed.
- **Cost.** A node with a damaged copy is one of the 4 faulty holders that its own comparison tolerates.
