# `leave` exited 1 after a finished leave that kept a corrupt copy

- **Found by** a tester, a model that did not write the code, at 5dd9ac7. The command said "departed with 1 records".
- **Cause.** The fix of K42 lets such a node depart, but the command required no record at all.
- **Fix.** It accepts a departure whose remaining records are all damaged, and warns of them. The dashboard and the health verdict still require none.
- **Test.** `TestFollowLeaveAcceptsDepartureWithCorruptCopies`. The process-level case was not rerun.
- **Cost.** None.
