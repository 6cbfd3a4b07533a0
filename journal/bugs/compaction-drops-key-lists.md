# A compaction drops the key lists that it cannot read

- **Found by** aged simulator seed 9101581 at f9a6f465, 1 of 2,000. A model classified it, with added log lines.
- **Symptom.** In one group, 2 members lose their disks, and 3 have 5% of their operations fail just after a snapshot, and then restart. One cell keeps a `possible_loss` alarm, and its unwritten keys get 503. No record is lost.
- **Cause.**
  1. The snapshot makes new checkpoints due, and `Append` first compacts the file.
  2. `tryReadList` returns nil for a transient read error, as it does for damage. The compaction then writes the fingerprint without the list, and replaces the intact file.
  3. The append that would have superseded that checkpoint fails too.
  4. A checkpoint without a list is valid only while the cell has exactly the same keys, so the next record invalidates it.

  All 3 members dropped the list of the same cell. That left 2 valid checkpoints, and a comparison needs 3.
- **Not** the [failed load](../decisions/checkpoints-replace-history.md) of `TestKnownBugTransientReadErrorsDropCheckpoints`. Here every member loaded its file.
- **What ends it.** `fenwick network accept-loss`, as the alarm says. The seed fails because the simulator does that only if a member is gone for good. That exemption was not widened.
- **Tests.** `TestKnownBugCompactionDropsUnreadKeyLists`. Its control, `TestFailedAppendAfterACompactionKeepsCheckpoints`, has only the write errors.

| Option | Result |
| --- | --- |
| Fail the compaction if a list is unreadable, unless the file was truncated | Tried in a copy of the source. The seed and the script converge. But one bad sector would then block every later append. |
| Skip the compaction after a read error and still append, up to a limit of the file's size | It has neither defect. |
| Write the new checkpoints into the temporary file, so that a compaction and its append succeed together | Not built. It does not protect the cells that are not due. |

**Fix.** The second option. After an I/O error from a key list, the compaction is abandoned and the append proceeds, until the file has 4 times the size that made the compaction due. The test is now `TestCompactionKeepsUnreadKeyLists`, and `TestCompactionWaitsForAnUnreadableList` checks the limit.

**Cost.** With a bad sector in a live key list, the file can reach 8 times its live size plus 128 KiB, and each append until then repeats a part of the compaction.
