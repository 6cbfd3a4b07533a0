# Concurrent evictions left a ring with 6 active members

- **Found by** a tester, a model that did not write the code, on real processes.
- **How it showed.** 8 full-size founders and 32 members with one ring each give rings of 9. Of 5 founders that were killed together, 3 were evicted, in 3 of 5 attempts.
- **Cause.** A signer counts only its own votes and reservations, which orders evictions only if their panels intersect. With small members, a ring has few members while the network has many. A step back made the same assumption.
- **Fix.** Above 17 active members, the collector first finds 7 other active members on each ring of the subject that answer a ping or have a higher position (`lease.RingTally`). A step back counts only those that answer.
- **Argument.** Of any concurrent evictions, take that of the highest position. Its 7 members are higher or running, so none is evicted. A step back leaves 7 running members.
- **Rejected.** One panel that orders all exits: after the loss of a third, about one in 8 such panels has no majority, and nobody could be evicted.
- **Cost.** Up to 32 pings for each ring on which the subject is among the 7 highest positions, and for each ring of a step back. On a ring that cannot lose all of its silent members, the lowest go first, even if another could be evicted sooner.
- **Limits.** A member that answers pings can still be evicted if its panel does not hear it. A collector under aa26e3ce does not check.
- **Not the same mistake.** `IsPanelQuorum` tests the number of active members because panels are drawn from all of them, whatever their rings.
- **Tests.** `TestEvictionsWithDisjointPanelsKeepARingFull`, `TestStepBackBesideSilentMembersKeepsARingFull`, each with a mutation.
