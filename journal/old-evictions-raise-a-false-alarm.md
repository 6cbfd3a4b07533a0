# Old evictions raise a false loss alarm after replacements and joins (open)

- **Found by** a tester, a model that did not write the code, with random membership faults. It showed in 8 of 11 runs, and in 7 of 11 at 42cce5c.
- **How it showed.** A network has 6 evictions that were repaired long ago. Then 3 members fail or replace their disks while 3 newcomers join. Several nodes keep a `possible_loss` alarm,
  and up to 5% of missing keys get 503. Saved records stayed readable.
- **Cause, by reading.** Fewer than 3 complete sources remain in a group. Newcomers and empty disks name the old evicted members as former holders, and only the asker's own history can resolve those,
  because one dishonest source could otherwise dismiss a whole group.
- **Test.** `TestEmptyDisksAndNewcomersRaiseNoAlarmForOldEvictions` is expected to fail. No fix was attempted.
