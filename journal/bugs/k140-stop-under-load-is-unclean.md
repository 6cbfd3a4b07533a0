# K140: SIGTERM during heavy uploads was an unclean stop

Found by a tester, a model that did not write the code, at aa26e3ce. 8 of 8 nodes on one disk of 50 MB/s exited with an error and without a seal. After a restart without one of them, all 7 reported `possible_loss`, and 20 of 20 unwritten keys got 503.

**Cause.** A stop waited for every queued write, which flow control keeps at 4 to 16 s, but had 5 s in all. By reading, a deletion could also follow the digest of the keys, which voids the seal.

**Fix.** A stop fails the writes that have not begun, starts no further rewrite or hole, and finishes the deletions that have an intent before it takes the digest.
The daemon waits until the disk fails, one operation has hung for a minute, or 5 minutes have passed. Only a lasting failure withholds the seal. All counts of the script are now 0.

A longer timeout alone would make a reboot wait for writes that can get no receipt. Failing them alone is not enough, because one group commit has up to 16 MiB.

**Cost.** A hung disk delays an exit by up to 65 s instead of 5. The systemd units have `TimeoutStopSec=330`.

**Tests.** `TestStopFailsTheQueuedPuts`, `TestNoDeletionFollowsEndDeletions`, `TestStopWaitsForASlowDiskButNotForAHungOne`, and the mutations `stop`.
