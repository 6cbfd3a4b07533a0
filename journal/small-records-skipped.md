# Open: a full member skips small records that would fit

A tester, a model that did not write the code, noted it as a lead at 82da5ff. It was reproduced in the simulator.

**Symptom.** A member that lacks one record of 3 MiB and one of 20 kB, and has room only for the second, fetches neither. It warns `full` and counts as no copy of the cell.

**Cause.** It requests no key list if the mean size of the missing records does not fit, and totals cannot show that a small one is among them.

**Not fixed.** Listing whenever any record could fit brings back [the endless lists of a full member](k45-full-member-lists-keys.md). The unused space is less than one record of at most 4 MiB.
Listing only a small difference would pass the test, but not help a member that lacks many records. Either way the member stays full, and is no copy of the cell.

**Test.** `TestKnownBugFullMemberSkipsSmallRecords` is expected to fail.
