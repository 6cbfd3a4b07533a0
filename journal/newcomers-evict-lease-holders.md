# Newcomers evicted lease holders behind a partition

- **Found by** the model that fixed K9, while it enumerated the panels of that fix. A simulator script then gave 404 for a saved record on 6 of 6 seeds, with no fault but a partition and 4 joins.
- **How it showed.** 7 of 22 members are cut off. Two of them lose their leases and are evicted. The other 5 keep theirs, on each other's 4 leased grants and the 2 unleased ones. Newcomers on the large side then evict the 5, and both sides vote.
- **Cause.** A newcomer is confirmed once all but 5 active members know it, on the argument that 5 cannot keep leases. That overlooked the grants of evicted members. The newcomer then counted as a witness, although the subject did not know it.
- **Fix.** A witness that has had no heartbeat, and is not a founder that has always been active, counts as one leased grant that the subject may still get, as a revoked member does.
- **Rejected.** Without an exception, a member that dies before its panel is replaced could never be evicted. So the rule is waived if at most 2 other members are silent: at most 3 could then vote on that side, which is no quorum.
- **Tests.** `TestJoinsAfterEvictionsDoNotSplitTheNetwork`, `TestNoLeaseSurvivesAnEvictionAfterRevocationsAndJoins`.
- **Cost.** While 4 or more members are silent, one whose panel has gained several newcomers since its last heartbeat stays in its groups until it or the others return, or are revoked.
