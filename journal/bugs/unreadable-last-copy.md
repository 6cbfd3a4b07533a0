# 404 for a saved record whose last copy gave read errors

Found by reading, as the remainder of [a forgotten unfetchable key](unfetchable-key-forgotten.md), and reproduced in the simulator.

**Symptom.** 6 holders lost their disks while the seventh listed the record, but could not read it. It was stopped and evicted, and the group voted absent, although its copy was intact.

**Cause.** Rules 1 and 2 complete a cell only with a source that supplies every saved record. Rule 3 says that no other disk can have it, and took the lister's disk for searched.
Only the set of unfetchable keys, which forgets a key that nobody lists, then prevented absent votes.

**Fix.** The node asks the lister about each key that it has not supplied. Unless that copy has had wrong bytes for a departure timeout, the lister is partly unreadable, and rule 3 does not apply.
The cell stays incomplete, keeps the lister as a former holder, and raises the possible-loss alarm.
A key that rule 3 still leaves unfetchable has only corrupt copies, so it is right to forget it.

**Rejected.** Treating a corrupt copy alike would keep a cell at 503 for good after a loss that is certain.

**Test.** `TestLastCopyThatNobodyCanFetch`.

**Cost.** A field in peer protocol 5. Where only rule 3 can complete a cell, as after a start of the whole network, a corrupt last copy delays its 404s by a departure timeout.
One with read errors does so until it is readable, the record is uploaded again or the disk is replaced.
