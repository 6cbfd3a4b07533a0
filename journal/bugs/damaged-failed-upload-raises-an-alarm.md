# One damaged copy of a failed upload raised a lasting loss alarm

- **Found by** a tester, a model that did not write the code, on real processes at 4e29e7c6.
- **Symptom.** An upload failed and stayed on one member, whose copy was then damaged. The other 6 kept the key as unfetchable for ever, even after that disk was replaced. An eviction and a later crash, or a clean restart with one member missing, gave `possible_loss` on 7 nodes. After one eviction, `network snapshot` was refused.
- **Cause.** Any unfetchable key prevented the checkpoints and the seal of its cell. Equal fingerprints start no comparison, so nothing removed a key that nobody listed any more. 32 such keys also made every source of the cell suspect.
- **Fix.** A complete comparison resolves the keys that it finds unfetchable. Its verdict counts their listers as faulty, so it shows that each key was never saved or has no intact copy. A node that had not reached those listers would have completed the cell without knowing the key. A resolved key prevents no checkpoint or seal, and never fills a summary. It is still never voted absent. Each periodic check compares a cell with an unfetchable key.
- **Rejected.** Requiring 5 complete members without a copy, as a leaver does, fails with 3 damaged copies, and for a period after 2 evictions or a crash. Saving the keys in checkpoints and seals changes two formats.
- **Tests.** `TestDamagedFailedUploadRaisesNoAlarm`, `TestUnfetchableKeyIsForgottenWithItsLastCopy` and `TestUnfetchableSavedRecordKeepsItsCellSuspect` in the simulator. The tester's script failed in all four variants, and passes in each.
- **Cost.** One comparison of such a cell by each member in every 2 departure timeouts, while the damaged copy is listed.
- **Limit.** The member with the damaged copy still saves no checkpoint of that cell, and no seal once its store has reported the loss. It counts as one faulty holder.

## Open: many such keys and a crash

The variant with 64 records, an eviction and a crash failed with 5 of 12 seeds at 216cdb68, and with its own seed after a change to gossip.
A restart forgets which keys are resolved. A member whose first comparison is incomplete then lists 32 of them and counts as a source that has lost a record, so the others' comparisons stay incomplete too.
If 4 members start 3 s late, 128 records raise the alarm with 8 of 8 seeds, and one record with none. That is now `TestKnownBugManyDamagedUploadsOutlastACrash`, in place of the variant.
A fix needs a rule by which a truncated list can be trusted, and it would only turn a 503 into a 404.
