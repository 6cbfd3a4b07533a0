# `leave` took another member's failed disk for the leaver's

- **Found by** a tester, a model that did not write the code, on real processes at 6979674.
- **Symptom.** No member accepted the prune log of a healthy leaver. `leave` exited 1 with "evicted after its disk had failed", and omitted the warning to keep the log.
- **Cause.** Alarms are classified by phrase, and this one quoted a member's status, "disk has failed".
- **Fix.** `disk_failed` needs the phrase of the node's own alarm, which no peer status contains. In a rerun, `leave` exited 0 with the warning.
- **Test.** A case of `TestEvaluate`.
- **Cost.** None.
