# K139: a member that had lost the record of its return revived an old loss

- **Found by** a model that did not write the code, at aa26e3ce.
- **Symptom.** After a power loss in which one member started from a backup, all 13 nodes raised `possible_loss` for a repaired departure, and half of the unwritten keys got 503.
- **Cause.** The node adopted its later incarnation but kept the lease basis of the earlier one. So it assumed an eviction, and named each eviction that it had just learned of with an incarnation that no checkpoint can cover.
- **Fix.** It drops the basis, as its return had, and is then suspect like an emptied disk.
- **Second fix.** It keeps the basis if the only lost change is one raise of the incarnation. That may have been an assumed eviction whose former holders were not saved, and dropping those could give a wrong 404. So a backup from just before such a raise still yields the names, and rule 2 counts them.
  Rule 3, which [needs no names](k138-newcomer-names-the-founders.md), now takes the incarnation from the table of the source that names it. `TestBackupBeforeARaiseRevivesNoOldLoss` shows it.
- **Cost.** None measured.
- **Tests.** `TestRestoredReturnerRevivesNoOldLoss`, `TestOnlyALostReturnDropsTheBasis`, and two mutations. The tester's script now ends with no alarm and no 503.
