# Losses that a restart reported falsely

## A store that pruning has emptied

What the third [promise check](promise-checks.md) saw on 61fb993:

Seed 45517990 fails `convergence`, and replays with the binary of `campaign.sh`. One member is destroyed during 7 joins, and evicted. Directly afterwards two members get empty disks,
the whole network restarts, a third member returns with a snapshot, a node joins, and three members are cut off in one direction for 12 s.
Two minutes after the last fault, all 20 members vote and hold no surplus, but none is synchronized, and each has a possible-loss alarm about 1 evicted member.
While that alarm lasts, a read of a missing key is "unavailable" in place of 404. The docs expect an operator only after 3 or more members are destroyed.
The cause was not established, nor whether 514a596 has it. Neither the check nor the seed was changed.

The diagnosis:

An independent campaign of 70,700 seeds had one failure, of convergence: in seed 45517990 every member kept the possible-loss alarm after one eviction and a restart of the whole network.
I suspected the two empty disks and the snapshot in that run. A trace of the tallies showed 4 other members that claimed a loss. Newcomers had taken their records over, they had pruned all of them,
and at the restart "once complete, once stored a record, now empty" counted as a lost disk. One evicted member and 4 lost disks could be all 5 holders of a record.

The node now saves whether its store was empty at the last heartbeat. The field is optional, so the format version stays 2. A script of that case fails on 5 of 10 seeds without the fix, and on none with it. Its default seed was at first one of the other 5, which a review noticed.
The alarm can still appear until the catch-up ends, because an empty store does not count as once complete. Counting it would also trust a store whose files vanished just after its first write.

## A loss that came back after a restart

The next independent campaign had the same lasting alarm in 2 of 60,000 seeds, 47021296 and 47052475, and 61fb993 has it too. Seven disks were replaced in turn, the whole network lost power within 2 s, and one member was destroyed.
Each replaced member had caught up, and still reported a loss after the restart, for two reasons:

| Cause | Fix |
| --- | --- |
| The end of the loss was saved up to 1 s later, because saves are spaced | It is saved at once |
| After a loss the mark continued from the restored value, and panel members that had not saved that lower mark returned the old one | The mark continues above the remembered one |

A script of that case fails on 9 of 12 seeds without the fixes, and on none with them.

What the fourth check had seen on 81b6194:

Seeds 47021296 and 47052475 fail `convergence`. In both, 7 members get empty disks in turn, each reporting `synchronized` before the next. The whole network restarts within 0.2 s of the last, and one member is destroyed.
A possible-loss alarm about that one member then stays. A trace showed 5 and 4 members that report a loss, although all but one of them had caught up:

- `HasLostData` was cleared in memory, but its save waited for `minSaveInterval`.
- After a power loss, the panel returned the progress mark from before the wipe, which exceeded the new one.

The defect is older than the reviewed changes. A script of that case fails on 4 of 4 seeds on both 61fb993 and 81b6194, and on none if 2 s or 10 s pass before the power loss. It does not compile on 514a596.

The fifth check reviewed the fix:

The review of 0fc8f9d found no way to hide a loss or to block. The adopted mark is saved together with the loss, and the immediate save runs in its own task.
A second loss after an adopted mark is recognized in 64 of 64 runs, and 32 of 32 fail with the marks disabled.
`TestFinishedDiskReplacementsLeaveNoLossAlarm` fails without the immediate save, but passes 6 of 6 seeds without the adopted mark, which only a unit test covers.

Not analysed: with 4 empty disks, one destroyed member and a power loss of all 5 s after the first writes, no member reported a loss and the alarm cleared by itself. The panels had probably not saved a mark yet.
