# A rolling restart kept a destroyed member from being evicted

A model that did not write the code killed one member, and restarted the others one at a time, 1.5 scaled minutes apart. The eviction took 52 minutes with 17 members and 48 with 12, where P7 allows 30. aa26e3ce has it too.

**Cause.** The measured silence was only in memory. Each restart disqualified a signer and a collector for a departure timeout, and over a third of a panel blocks an eviction.

**Fix.** The seal has the silence of each member on whose panel the node is. It counts for votes and attempts once the start is confirmed, until a heartbeat or a new record of that member arrives.
The new process must still measure 16/15 of a lease duration itself (`lease.Holder.LimitSealedSilence`). aa26e3ce ignores the new key of the seal, and no message has changed.

**Why no eviction overtakes a lease.** Every grant of an earlier process precedes this start. It has ended after 16/15 of a lease duration, also on a clock that is 6% slower.
That holds whatever the seal says, so for every restored or copied disk. The same wait covers what a restart forgets: the abstention after an activation, and a collector's recent evictions, which both last a lease duration.
The confirmation only keeps an old seal from shortening the departure timeout of a member that has run since.

Counting the restart as the one allowed interruption would need only half a lease. It was rejected, because a process on another disk can have granted a lease without holding one, which no confirmation excludes.

**Tests.** `TestRollingRestartDoesNotPreventAnEviction` fails without the fix. `TestSealedSilenceCountsOnlyForTheLatestDisk` has a case and a mutation for each of the three conditions.

## Still open

A restart disqualifies a signer for 5.3 minutes, and a crash for 10. Restarts of over a third of a panel in each such period still prevent the eviction while they go on, as one per minute does among 12 members.
On real processes, the first case now took 11 minutes with 17 members, but still 39 with 12 (one run each): 4 of those 11 signers have nearly always just restarted. With restarts 2 minutes apart, 12 members took 13.
`TestKnownBugFastRollingRestartsPreventAnEviction` shows it. A shorter wait needs proof that no other process has granted a lease.
