# K45: a full member fetched the key lists of its range without end

Found by a tester, a model that did not write the code, at 42cce5c.

**Symptom.** After a restart, an idle full member downloaded every key list of its range every 15 s.

**Cause.** Its cells were incomplete, and were retried like those that wait for a silent member. Each comparison found out only after the lists that nothing fits.
The periodic check did the same for its neighbours, which found a difference in every period.

**Fix.** If a summary shows more records and their mean size does not fit, no list is requested. A cell that lacks only space is not compared again until
its smallest missing record fits, its group changes or a departure timeout has passed. The periodic check skips members that lack space.

**Test.** `TestFullMemberStopsComparing`.

**Cost.** Room for less than one mean record stays unused for [about 40 minutes](small-records-skipped.md).
