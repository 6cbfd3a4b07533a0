# A `possible_loss` alarm named its members twice

- **Found by** a tester, a model that did not write the code.
- **Symptom.** After an assumed eviction, the alarm said "8 evicted members" for 4.
- **Cause,** by reading. Sources can name different incarnations of a member, and the alarm listed each.
- **Fix.** The alarm counts and names distinct positions. The verdict is unchanged.
- **Test.** `TestLossAlarmNamesEachMemberOnce`. The tester's run was not repeated.
- **Cost.** None.
