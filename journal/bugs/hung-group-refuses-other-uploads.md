# Hung disks in one group made a gateway refuse uploads to others

- **Found by** a tester, a model that did not write the code, at cbdbe8e. With 3 of 14 filesystems frozen and 400 uploads of 8 kB a second for 22 s, 2,155 of 5,603 uploads to groups with 5 working members got 429.
  None did at 36f1e66 or 42cce5c, or with 2 frozen disks.
- **Cause, by reading.** Since 37e9ca6, `extendQueuedAttempt` lets a write that awaits disks last 25 s. Such writes fill `pendingWrites`, one queue for all groups, whose rate then falls to about 0.
- **Why that commit stays.** Without it, slow disks alone refuse most of a burst of uploads. This needs 3 hung disks in one group.
- **Fix and test.** See [the later entry](hung-disks-block-other-groups.md).
