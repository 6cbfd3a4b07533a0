# A kept answer hid the last copy of a record

**Found by** a model that did not write the code, in a review of 4ff3e71c. No release had it.

**How it showed.** A group loses its disks, and a displaced holder that it cannot reach has the last copy. A joiner answers the group that it has nothing, then copies the record, and is paused before its step. The holder loses its disk, and answers.
Rule 3 completed with the joiner's earlier answer, and reads got 404 until it resumed: in 2 of 2 runs on real processes, where aa26e3ce answers 503.

**Cause.** To [shorten the tail of a restart](k130-summaries-in-a-wave.md), a comparison kept the answers of silent members outside the group. The argument assumed that records move only into the group.

**Fix.** No answer is kept. 4ff3e71c has the other design.

**Not chosen.** Keeping no answer of a `joining` member passes this case. But an active member also fetches the cell if its own table puts it into the group, as after a restore, or if it returns and the asker has not heard that.
Each such case would be a 404 where the release gives 503. A sound rule would have to show that no other source has lost a record since the kept answer.

**Cost.** When 40 of 120 simulated nodes restart, the last is synchronized after 164 and 252 s (two seeds) in place of 107 and 154. Unwritten keys of those cells get 503 meanwhile. That part of K134 is open again: `TestKnownBugAnswersOfNearbyMembersDoNotAddUp`.

**Test.** `TestEarlierAnswerHidesNoCopyOnAJoiner`.
