# 404 for a saved record after its unfetchable key was forgotten

Found by a tester, a model that did not write the code, at 42cce5c.

**Symptom.** Of 5 holders, 4 were evicted and the fifth had a flipped bit. Once the fifth was gone too, every gateway answered 404, with no alarm.

**Cause.** The fifth holder counted as an intact source, so the comparison was complete and dropped the 4 former holders. Only the set of unfetchable keys still prevented absent votes, and that is in memory and forgets a key that nobody lists.

**Fix.** A source that lists a key which nobody supplies has lost a record, and is suspect like any other that has. The 5 holders are then a faulty quorum: the cell stays incomplete, keeps its former holders and raises the alarm.

**Rejected.** Completing no cell with an unfetchable key would let one damaged copy of a failed write, or one false list, stop its absent votes for good.

**Test.** `TestDamagedCopyDoesNotVouchForEvictedHolders`.

**Cost.** Such a lister counts towards the 4 faulty holders that a comparison tolerates.
