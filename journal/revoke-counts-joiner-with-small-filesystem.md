# Open: `revoke` counts a joiner whose filesystem is too small, until it is full

- **Found by** a tester, a model that did not write the code, by reading at 3c54913. Real processes confirmed it.
- **Symptom.** 7 founders held 200 MB. 3 joiners had a `capacity` of 1 GB on filesystems of 90 MB. `revoke` of 3 running founders during the copy succeeded.
  30 s later the joiners were full and still joining, and the 4 active members reported `no_quorum`. With filesystems of 600 MB all 3 became active.
- **Cause.** A joiner compares its share with its `capacity`, not with the free space of its filesystem. So [the survey](revoke-counts-blocked-joiners.md) shows no problem before that is full.
- **Not attempted.** A comparison with the free space. It must not keep out a node whose filesystem compresses or grows on demand.
- **Workaround.** Keep `capacity` within the filesystem, or revoke a running member only once its replacement is active.
- **Test.** `TestKnownBugJoinerWithASmallFilesystemReportsNoProblem` in the simulator is expected to fail.
