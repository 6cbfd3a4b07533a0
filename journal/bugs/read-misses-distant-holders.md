# A read did not ask the former holders behind the nearby members

- **Found by** a tester, a model that did not write the code, on real processes.
- **Symptom.** 5 full newcomers displaced 5 holders, and the network grew until those were behind the 14 nearest members. With the other 2 holders paused, 39 of 39 reads got 503.
- **Cause.** A read asked the group and the nearby members. Comparisons also ask the former holders.
- **Fix.** An attempt with neither the record nor a quorum of absent votes gets the reports of the members that lack the record and cannot vote, and asks the former holders in them.
- **Tests.** `TestFullNewcomersPassFormerHoldersOn`, one mutation.
- **Cost.** Such an attempt sends up to 7 summary queries, and waits for them for at most 500 ms plus 4 round trips. Other reads are unchanged.
