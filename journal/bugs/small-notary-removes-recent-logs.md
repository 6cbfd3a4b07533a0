# A notary that lacked space removed logs that audits require

**Found** by seed 503 with `-sim.departures 24` at 6e49002d, whose notary restarts with a full quota. The audit reported that it had withheld a network log.

**Cause.** A notary removed its oldest logs once they took 3/4 of a twentieth of its capacity. Audits require every witnessed log of the last 25 days. At 182 MB a day, the two conflict below about 125 GB.

**Fix.** No log is removed within 30 days of its successor's start. At 7/8 of its share the notary stops attesting, and its health has `notary_stopped`, as it has after a failed write. The verifiers did not change.

Stopping alone would have had two faults of its own, both found by reasoning:

| Fault | Rule |
| --- | --- |
| A log's age was the recorded time of its successors, which stands still once the notary stops. It would never have resumed. | The time for which the process has seen a log counts too. A restart loses that, and so only delays a removal. |
| An audit takes its date from the last network log. With every notary stopped for 5 days, it would have accused members with the least retention of removing recent files. | The last eighth of the share takes a log with one checkpoint a day. Among 40,000 members that lasts for 30 days from a capacity of about 35 GB on. |

Rejected: a daily budget of bytes, which would throttle a test network that never fills its share; and the auditor's clock as the date, with which one set of files would get different verdicts.

With `-sim.fault "full quota"`, 4 of the seeds 1001 to 1200 accused a notary at e6934d51, and none does now. Four other seeds that had failed with that fault pass too, though their runs have changed.

**Tests.** `TestSmallNotaryKeepsRecentLogs`, `TestStoppedNotaryResumesOnceItsLogsAreOld` and `TestRemoveExpired`.
