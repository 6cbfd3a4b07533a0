# Newcomers evicted lease holders behind a partition

- **Found by** the model that fixed K9, while it enumerated the panels of that fix. A simulator script then gave 404 for a saved record on 6 of 6 seeds, with no fault but a partition and 4 joins.
- **How it showed.** 7 of 22 members are cut off. Two of them lose their leases and are evicted. The other 5 keep theirs, on each other's 4 leased grants and the 2 unleased ones. Newcomers on the large side then evict the 5, and both sides vote.
- **Cause.** A newcomer is confirmed once all but 5 active members know it, on the argument that 5 cannot keep leases. That overlooked the grants of evicted members. The newcomer then counted as a witness, although the subject did not know it.
- **Fix.** A witness that has had no heartbeat, and is not a founder that has always been active, counts as one leased grant that the subject may still get, as a revoked member does.
- **Rejected.** Without an exception, a member that dies before its panel is replaced could never be evicted. So the rule is waived if at most 2 other members are silent: at most 3 could then vote on that side, which is no quorum.
- **Failed attempt.** The first version counted every newcomer, even on a panel that was not full. A tester found that 4 lost members of 14 were then never evicted after 3 joins. The hidden grants are now also at most the silent members.
- **Tests.** `TestNewcomersDoNotBlockTheEvictionOfLostMembers`, `TestJoinsAfterEvictionsDoNotSplitTheNetwork`, `TestNoLeaseSurvivesAnEvictionAfterRevocationsAndJoins`.
- **Cost.** While 5 or more members are silent, one that has sent heartbeats to under 2/3 of its present panel can stay in its groups until another of them returns, is evicted or is revoked. With 4 silent, that takes under 1/3.
