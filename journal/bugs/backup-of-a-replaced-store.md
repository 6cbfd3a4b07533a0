# An older `store/` passed the generation check after a disk replacement or an upgrade

- **Found by** a tester, a model that did not write the code, on real processes at 3c54913.
- **Symptom.** As [before the generation](older-store-beside-a-newer-ledger.md): 7 members restored only `store/` while an evicted member had later records, and 76 to 89 saved records got 404, with no alarm.
- **Cause.** The count began at zero on a replaced disk, so a backup of the old disk had a higher one. And an upgrade that changed no catalog entry left it at zero, which every backup of the release has too.
- **Fix.** The high 32 bits of the generation are an ID, hashed from the time of the start at which the count begins. A store with another ID than the ledger's is a loss. An unreadable log gets a new ID.
  A store with segments writes its first generation at once.
- **Tests.** `TestBackupOfAReplacedStoreIsALoss`, `TestBackupFromBeforeAnUpgradeIsALoss`, and two mutations.
- **Cost.** One write of 24 bytes at the upgrade. A `membership/` from before a disk replacement, beside the new `store/`, now counts as a loss too.
- **Limit.** On a filesystem too full for those 24 bytes, the ledger saves zero until a later complete comparison. A refusal would keep such a node from completing any range.
