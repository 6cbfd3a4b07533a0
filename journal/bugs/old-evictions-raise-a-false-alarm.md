# Old evictions raised a false loss alarm after replacements and joins

- **Found by** a tester, a model that did not write the code, with random membership faults. It showed in 8 of 11 runs, and in 7 of 11 at 42cce5c, so it was no regression.
- **How it showed.** A network has 6 evictions that were repaired long ago. Then 3 members fail or replace their disks while 3 newcomers join. Several nodes keep a `possible_loss` alarm,
  and up to 5% of missing keys get 503. Saved records stayed readable.
- **Cause.** Newcomers and empty disks name the old evicted members as former holders, and only the asker's own history resolves those. The newcomers displaced 3 of the 4 members that had one.
  Each had finished a complete copy of the cell before, but only a comparison inside the group counted as history.
- **Fix.** A complete copy resolves the evictions that the node knew before it began. The newcomers then complete the cell, and the others follow by rule 1 or 2.
- **Why it is safe.** A copy ends with the same verdict as any comparison, so a complete one has obtained every record that was saved before it began. A member that was evicted before then has given no later receipt.
  So the node itself has that member's records, until it loses records, restarts or stops retaining the keys, each of which ends the claim. A later eviction of the same member is not resolved.
  The claim is in no report, so no node trusts another's, and the newcomer is not continuous. The model, whose newcomers copy before they enter, passes 171,479 random histories.
  The next one fails with or without the change, by a fault of the model: it empties a returner's disk without telling its ledger.
- **Rejected.** Accepting the word of 3 members that have resolved an eviction needs a further report, and a history for displaced members, which may have pruned the records.
- **Test.** `TestNewcomersRaiseNoAlarmForOldEvictions`: 12 of 30 seeds with destroyed members failed before, and none after. `TestCompleteCopyResolvesEarlierEvictions` has the conditions.
- **A wrong test.** The first test emptied the disks within a second of the last 2 evictions, and so showed [another case](k74-undecided-cells.md), for which it is kept.
- **Cost.** One flush of the catalog for each cell that a join copies, and 40 bytes of memory for each evicted neighbour.
