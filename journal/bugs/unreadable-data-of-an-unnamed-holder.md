# Rule 3 ignored unreadable data on a member that no ledger named

- **Found by** a model's reading of the rules, and reproduced in the simulator.
- **Symptom.** A displaced member had not pruned a record, and restarted with its segment unreadable. The 7 members of the group lost their disks, and then voted the record absent.
- **Cause.** Only the group and the named former holders counted as partly unreadable, although rule 3 exists for the case that those lists are lost.
- **Fix.** Under rule 3 every source counts, unless it has completed the cell since its start, or a member of the group is complete and 3 have a history.
- **Rejected.** Exempting it whenever 3 sources have a history. Snapshots from before it entered the group have one too.
- **Tests.** `TestUnreadableDataOfAnUnnamedHolderHidesNoRecord`, `TestUnreadableDataOfAnUnnamedSource`.
- **Cost.** After a start of the whole network, a member with unreadable data causes 503 for missing keys wherever it is among the 14 nearest, not only among the 7. The same alarm names it, and the same repair of its disk ends that.
