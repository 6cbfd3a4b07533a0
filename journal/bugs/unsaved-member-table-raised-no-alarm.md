# A member that could not save its table reported that it was ok

- **Found by** a model that read the code, and reproduced in the simulator. Such a member confirms no change of membership, and agrees to no comparison after an eviction.
- **Cause.** Only an I/O error fails the disk. A save that lacked space, descriptors or its directory only logged a warning.
- **Fix.** The alarm `the node cannot save its member table` lasts until a save succeeds. A failed save is repeated once per lease duration, also without a change.
- **Test.** `TestUnsavedMemberTableRaisesAnAlarm`.
- **Cost.** One transient failure makes the node critical for about a lease duration at most.
