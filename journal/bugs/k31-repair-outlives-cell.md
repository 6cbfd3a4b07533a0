# K31: a repair went on after the node had lost the cell

Found by a tester, a model that did not write the code, at 42cce5c.

**Symptom.** After the return of an evicted member, its successor fetched and pruned the cell once for each member of the group.

**Cause.** A comparison checked its group only between rounds of summaries, and assumed that the store only grows in its cell.

**Fix.** A comparison stops listing and fetching as soon as the node does not retain all of its cell, and then counts as failed, so that it completes no key. The keys that remain are compared again.
Starting no further batch was not enough: those in progress still brought 89 MB of a cell of 120 MB. The first that arrives now ends the job.

**Tests.** `TestRepairEndsWithItsCell`, `TestBatchOfALostCellIsNotStored` and `TestAbandonedRepairCompletesNoKey`.

**Cost.** The loss of a part of a cell repeats the key lists of the rest.
