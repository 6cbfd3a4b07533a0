# A kept answer hid the last copy of a record

**Found by** a model that did not write the code, in a review of 4ff3e71c. No release had it.

**How it showed.** A group loses its disks, and a displaced holder that it cannot reach has the last copy. A joiner answers the group that it has nothing, then copies the record, and is paused before its step. The holder loses its disk, and answers.
Rule 3 completed with the joiner's earlier answer, and reads got 404 until it resumed: in 2 of 2 runs on real processes, where aa26e3ce answers 503.

**Cause.** To [shorten the tail of a restart](k130-summaries-in-a-wave.md), a comparison kept the answers of silent members outside the group. The argument assumed that records move only into the group.

**First fix.** No answer was kept. 4ff3e71c has the other design.

**Not chosen.** Keeping no answer of a `joining` member passes this case. But an active member also fetches the cell if its own table puts it into the group, as after a restore, or if it returns and the asker has not heard that.
Each such case would be a 404 where the release gives 503. A sound rule would have to show that no other source has lost a record since the kept answer.

**Its cost.** When 40 of 120 simulated nodes restart, the last was synchronized after 164 and 252 s (two seeds) in place of 107 and 154. Unwritten keys of those cells got 503 meanwhile.

**Test.** `TestEarlierAnswerHidesNoCopyOnAJoiner`.

## Second fix

Each answer says for how long its member has lost no record. An earlier answer counts only if every source, and the asker, has lost none since that comparison began, at time *t*.

**Safety.** A record that has a copy now had one at *t*, or was saved on the group later. Follow the copy of time *t*, on a member X, and not its later copies.

| X | Why the asker gets the record, or does not complete |
| --- | --- |
| Is a source, and has the copy | It has lost nothing since *t*, so its answer lists it. |
| Has pruned it | 6 of the group had it after *t*. They have lost nothing, and answer anew. A member that any source names as a former holder answers anew too. |
| Is silent without a kept answer, or evicted | Rule 3 does not hold, unless a checkpoint has its records. |
| Has left, or was declared lost | The earlier comparison keeps the members within its radius, and none of its answers counts once one of those is gone. |
| Was beyond that radius | No answer counts if the radius has grown. |

An answer expires after a departure timeout. An earlier release reports a duration of zero, so nothing is kept beside it. The duration is shortened by 1/16 for the drift of clocks.

**Cost.** A summary answer has one more field, of up to 9 bytes. A restart of any source still discards the earlier answers.

**Tests.** `TestAnswersOfNearbyMembersAddUp`, `TestEarlierAnswerCountsOnlyWithoutALoss`, and three mutations. Without the check for a loss, `TestEarlierAnswerHidesNoCopyOnAJoiner` gives its 404 again.
A variant of it with a revoked holder gave none even without the check for gone members, so only the unit test shows that check.

## A member that never answers

`TestKnownBugCrashedGroupWaitsForAPausedMember` stays open. Rule 3 could skip a silent member behind 7 covered activations, but that gives a new 404: a failed upload leaves a copy on it alone, a newcomer displaces it while it is paused,
the upload is repeated, and the group is restored from before that. Behind 7 original founders it would be exact, but an old network has none, and the silent member's table is a defence against a restored group. Neither was built.
