# K143: an interrupted eviction and a leave gave a ring of 6

- **Found by** a model that did not write the code, at aa26e3ce.
- **Symptom.** Of 8 members one died, the others crashed after saving their votes, and one left. The eviction then finished, and 6 remained.
- **Cause.** A leave counted neither saved votes nor polls, and a repeated vote skipped the check of the group size.
- **Fix.** Leaves, steps back, first and repeated votes use one count of the pending exits.
- **Cost.** Among 8 members, a leave is refused while an eviction is pending.
- **Tests.** `TestLeaveCountsASavedVote`, `TestRepeatedVoteKeepsGroupsFull`, and two mutations. In the tester's script the leave now gets 409, and 7 members remain.
