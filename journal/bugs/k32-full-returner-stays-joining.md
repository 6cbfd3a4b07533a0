# K32: a full member that was evicted once stayed joining

Found by a tester, a model that did not write the code, at 42cce5c.

**Symptom.** It kept copies that it did not serve. A full newcomer also held up a healthy one.

**Cause.** A join took over only cells that it had copied whole. The wait for other newcomers began again, at twice the age of the join, whenever a view added keys.

**Fix.** A full node with at least half of its share takes the remaining cells over as incomplete, and becomes active. It is then like a full member that was never evicted: it counts as no copy there, and the member
that it displaces keeps whatever lacks 6 proofs. The wait for other newcomers is now summed, and compared with the time spent copying.

**Rejected.** Pruning the unserved copies leaves a member that never serves on a panel. Taking over at any fill lets a newcomer without space displace a holder in each of its groups.

**Tests.** `TestFullMemberReturnsFromAnEviction`, `TestNewcomerWithoutSpaceDisplacesNoHolder` and `TestFurtherCopyDoesNotRestartTheWaitOfAJoin`.

**Cost.** A returning full member refuses writes in its groups again. One with less than half of its share still stays joining, with the warning `full`, until it gets space.

**Open.** Such a returner keeps copies that it does not serve: `TestKnownBugFullReturnerWithLessThanHalfOfItsShare` is expected to fail. Both remedies are the rejected ones above.
No timer causes it. Each take-over would replace a whole copy by less than half of one, whose holder then prunes it with the proofs of the other 6. Staying `joining` keeps 7 copies, and a read that misses in the group still asks the returner.

**Failed attempt.** Letting any node with a raised incarnation take over at any fill ends the symptom. In that script, the record that it had refused last then had 6 copies in place of 7, so it was not kept.
