# Restored founders hid an evicted successor

- **Found by** a model that did not write the code, in its test of 09c8511f, which introduced it. No release has it.
- **Symptom.** 3 of 16 founders were evicted, and a successor got new records. It stayed stopped with its disk intact, while the others were restored from earlier backups. After its eviction, 9 of its 28 records got 404. c80ea2a7 gave 503.
- **Cause.** Rule 3 disregarded a nearby eviction behind 7 founders that the table shows as always active. A restored table has lost their evictions.
- **Fix.** That exception is undone.
- **Cost.** [A loss behind a crashed group](loss-behind-a-crashed-group.md) raises an alarm again, as at c80ea2a7.
- **Tests.** `TestRestoredFoundersHideNoEvictedSuccessor`, and a mutation.

The same script with 6 evicted founders and empty disks in place of backups gave 404 for 34 of 90 records. Both forms now give 503 for all.

## Rule 4

- **Found by** reading 09c8511f for the same assumption, and shown in the simulator only.
- **Symptom.** 5 members are cut off and evicted, and after a backup 4 more. Their successors save a record, and are restored, except one that stays stopped. The 9 reconnect, and the record gets 404. c80ea2a7 gives 503.
- **Cause.** [Rule 4](k74-undecided-cells.md#returners-that-kept-running) did not count restarted sources behind 7 original founders. 4 of those had been evicted, which no table showed.
- **Tried.** Counting every restarted source gave 503 with up to 13 members cut off. With 15 to 17 it gave 404, 2 to 16 s before c80ea2a7 [does](cut-off-members-miss-their-evictions.md): the other holders are then not asked. So the count has no proof.
- **Fix.** Rule 4 is undone, and with it the assumption that clock rates differ by under 0.2%. Kept answers allow for 1/16 again.
- **Cost.** A loss beside 4 returners raises an alarm again, as at c80ea2a7.
- **Test.** `TestIntactReturnersHideNoEvictedSuccessor`.

## Names behind the search radius

Rule 3 [disregards a named eviction](k138-newcomer-names-the-founders.md) behind 7 founders or covered activations, unless any source lists it as nearby. That stays, by reading only.
If the name is true, the table of the source that gives it has a later record of one of those 7. The asker would need the named member's eviction without that record, as in the middle of a table's synchronization. No test has tried that.
