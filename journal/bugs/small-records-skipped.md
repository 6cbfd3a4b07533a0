# A full member skipped small records that would fit

A tester, a model that did not write the code, noted it as a lead at 82da5ff. It was reproduced in the simulator.

**Symptom.** A member that lacked one record of 3 MiB and one of 20 kB, and had room only for the second, fetched neither.

**Cause.** It requested no key list if the mean size of the missing records did not fit, and totals cannot show that a small one is among them.

**Fix.** While it has room for any record, it lists such a cell again once the summary has changed or the smallest missing record fits, at most once per 30 scaled minutes.

**Rejected.** Listing in every comparison brings back [the endless lists of a full member](k45-full-member-lists-keys.md): 58 in the test, against at most 3. Listing only a small difference would not help a member that lacks many records.

**Not enough.** The first version listed once per 6 hours, and its test allowed 7 hours in place of 1. The test has the old limit again, for each of 2 records, and still allows only 3 lists in 14 hours.

**Tests.** `TestFullMemberFetchesSmallRecords`, `TestFullCellIsListedOnlyAfterAChangeAndAnInterval`.

**Cost.** Those lists, also after each restart: up to 2 an hour for a cell with continuing writes, and none for an unchanged one. A small record can wait for 30 minutes and a departure timeout. The member stays full, and counts as no copy of the cell.

A list that ended early had the [same effect](small-record-after-large-ones.md).
