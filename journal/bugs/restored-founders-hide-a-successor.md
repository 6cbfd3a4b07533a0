# Restored founders hid an evicted successor

- **Found by** a model that did not write the code, in its test of 09c8511f, which introduced it. No release has it.
- **Symptom.** 3 of 16 founders were evicted, and a successor got new records. It stayed stopped with its disk intact, while the others were restored from earlier backups. After its eviction, 9 of its 28 records got 404. c80ea2a7 gave 503.
- **Cause.** Rule 3 disregarded a nearby eviction behind 7 founders that the table shows as always active. A restored table has lost their evictions.
- **Fix.** That exception is undone.
- **Cost.** [A loss behind a crashed group](loss-behind-a-crashed-group.md) raises an alarm again, as at c80ea2a7.
- **Tests.** `TestRestoredFoundersHideNoEvictedSuccessor`, and a mutation.
