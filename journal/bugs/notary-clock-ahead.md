# A notary's clock that was briefly ahead froze the audits' member table

- **Found by** a model that did not write the code, on real processes.
- **Symptom.** After one notary had started 2 hours ahead, a removed log passed, and an evicted member was accused.
- **Cause.** That notary's later logs all kept the future start, so its longest log, not its latest, ended last and gave the members and the date.
- **Fix.** Only the latest log of each running notary counts. The date is the median of their ends, and a head also ages on its own notary's clock. A log starts after the end of its predecessor.
- **Cost.** Until real time has caught up, that notary confirms no group across its restarts, and each of those moves its dates 3 departure timeouts further ahead.
- **Tests.** The "clock" cases of `TestVerifyNotarizedLog`, and `TestSelectStart`.
