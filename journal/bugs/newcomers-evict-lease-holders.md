# Newcomers evicted lease holders behind a partition

- **Found by** the model that fixed K9, while it enumerated the panels of that fix. A simulator script then gave 404 for a saved record on 6 of 6 seeds, with no fault but a partition and 4 joins.
- **How it showed.** 7 of 22 members are cut off. Two of them lose their leases and are evicted. The other 5 keep theirs, on each other's 4 leased grants and the 2 unleased ones. Newcomers on the large side then evict the 5, and both sides vote.
- **Cause.** A newcomer is confirmed once all but 5 active members know it, on the argument that 5 cannot keep leases. That overlooked the grants of evicted members. The newcomer then counted as a witness, although the subject did not know it.
- **Fix.** A newcomer is confirmed once all but 4 know it. Those cannot give each other 4 leased grants, and are no quorum of a group. In a network of up to 16 it also waits for that before it becomes active, or it would abstain on the panels of the silent members.
- **Failed attempts.** The first fix counted each witness that had had no heartbeat as a grant that the subject might still get. A tester found that 4 lost members of 14 were then never evicted after 3 joins.
  With those grants limited to the silent members, 7 founders that were lost just after 17 joins were still never evicted. That count now applies only while a revoked member may grant too ([K9](k9-revocation-splits-network.md)).
- **Tests.** `TestJoinsAfterEvictionsDoNotSplitTheNetwork`, `TestActivationNeedsTheAffectedMembersOrAllButFive`, `TestNewcomersEvictTheLostFounders`, `TestJoinsDoNotBlockTheEvictionOfAThird`, `TestRandomJoinsAndLossesNeedNoRevocation`.
- **Cost.** A newcomer stays joining while 5 members are silent, where it took 6, unless [one of them can have no lease](revocation-and-joins-block-evictions.md).
