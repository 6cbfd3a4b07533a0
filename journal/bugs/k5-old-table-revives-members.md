# K5: an old table brought departed members back

- **Found by** a tester, a model that did not write the code, at 42cce5c.
- **Symptom.** A node that returned with an old table, or any key that replayed old records, made members that had left `active` everywhere. They were too many to evict, and writes stopped.
- **Cause.** A table accepts any signed record of a position that it lacks. Newcomers were sent no tombstones, and the others dropped theirs after 30 days.
- **Fix.** Tombstones never expire, and every node pulls them by comparing digests of version prefixes. A signed departure outranks an eviction of the same incarnation, so all nodes agree on each tombstone. A non-member can push only its own record.
- **Rejected.** Dropping the records that peers do not know, which lets a node change its groups on its own word. Putting tombstones into the exchange of tables, which would then grow with the network's age.
- **Test.** `TestNewcomerPullsEveryTombstone`, `TestArchivedTombstonesLastAndAreServed`, `TestNonMemberAddsOnlyItsOwnRecord`, `TestOldTableRevivesNobody`.
- **Cost.** Each departure costs every node one record on disk and 20 bytes of memory for good. A start reads them all, and a newcomer downloads them. Tombstones that no member had at the upgrade cannot be restored, and an unverifiable eviction spreads only from 3 members of a panel.
