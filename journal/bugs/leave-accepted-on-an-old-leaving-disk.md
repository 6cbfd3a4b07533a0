# A leave was accepted on an old disk in state `leaving`

- **Found by** a reviewer, a model that did not write the code, by reading. A simulator script confirmed it.
- **Cause.** `StartLeave` returned success for that state before it checked for a lease. The network may have a later record, from a canceled leave or a rejoin, which then ends the leave.
- **Fix.** A repeated request needs a lease since the start too.
- **Test.** `TestLeaveIsRefusedForALeavingDiskWithoutALease`.
- **Cost.** `fenwick leave` cannot follow a restarted leaver until that has a lease.
- **A refuted lead.** If 2 of 9 members are lost and 2 others start to leave before the evictions, the leaves do not end. No order of events could end them, because 5 running members would remain.
  The leavers keep their copies and report the blocked cells, and finish once 2 newcomers have joined (`TestLeaversBesideLostMembersWaitForNewcomers`).
