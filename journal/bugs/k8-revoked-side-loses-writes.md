# K8: records saved by the revoked side of a partition were lost

- **Found by** a tester, a model that did not write the code, at 42cce5c. After 5 of 12 members were cut off and revoked, they saved records that got 404 for good after the heal.
- **Cause.** Revoked members keep their leases until they learn of the revocation, and afterwards no member accepted any request of theirs.
- **Fix.** A revoked node offers its keys to each member of their groups and sends what is missing, with an alarm until all 7 have everything. Its key may be stolen, so it is no source and has no vote,
  and a member accepts [at most 1/32 of its capacity](revoked-key-stores-records.md) from it. At the target's upload rate, 5 revoked holders can so return about a week of writes before an operator has to renew that.
- **Failed attempts.** The first version used the revoked node's view. A revoked majority can evict running members of the other side, which never accepts that, so the groups differed for good (1 of 150 random scripts).
  The hand-over now uses [a member's table](revoked-node-has-a-stale-view.md). A revoked node that had evicted the whole other side could not find it once its own side was gone (6 of 30 scripts), so a node without a lease now also tries evicted members.
  The alarm lasts at least a lease, because a node that was destroyed at once left the rest of its side uninformed (1 of 40).
- **What remained.** With 3 or more revoked members in a group, each side answered 404 for the other's new records. [Two kinds of revocation](../decisions/pending-revocations.md) ended that.
- **Why no rule avoids that with one kind.** Split the network into A and B, with 5 of a group in B, and take three histories. In the first, A is destroyed, and B must save writes, since only 2 of that group are down. In the second, B is destroyed and revoked, and A must answer 404 for unwritten keys, since that is the remedy for a loss.
  In the third, they are only cut off and B is revoked through A. B sees the first history and A the second, so B saves a record for which A answers 404. A stricter lease only makes the B of the example larger, and a delay fails because a partition can outlast it.
  Only leases that the authority renews would tell B, and it may be offline.
- **Tests.** `TestRevokedSideHandsItsRecordsOver`, `TestRandomRevocationsDuringPartitions`, `TestRevokedKeyStoresOnlyItsAllowance`.
- **Cost.** Two peer methods (protocol 5). A revoked node sends its key lists once to each member of its groups, and again after each start.
