# A full member skipped small records that would fit

A tester, a model that did not write the code, noted it as a lead at 82da5ff. It was reproduced in the simulator.

**Symptom.** A member that lacked one record of 3 MiB and one of 20 kB, and had room only for the second, fetched neither.

**Cause.** It requested no key list if the mean size of the missing records did not fit, and totals cannot show that a small one is among them.

**Fix.** While it has room for any record, it lists each such cell once per 6 scaled hours.

**Rejected.** Listing in every comparison brings back [the endless lists of a full member](k45-full-member-lists-keys.md): 58 in the test, against at most 3. Listing only a small difference would not help a member that lacks many records.

**Test.** `TestFullMemberFetchesSmallRecords`.

**Cost.** Those lists, also after each restart. A small record can wait for 6 hours and a departure timeout. The member stays full, and counts as no copy of the cell.
