# K29: one full and one distant member blocked pruning

Found by a tester, a model that did not write the code, at 42cce5c.

**Symptom.** A leaver kept its records for good, although 6 members could prove them.

**Cause.** An inventory ended at twice the time of the sixth reply. With a full member among the first 6, the distant holder was never counted.

**Fix.** The seventh reply gets 7.5 s, and at least 2 s, whenever one of the first 6 lacks a key, or has no room in a blocked cell. A stalled member is still not waited for.

**Test.** `TestInventoryWaitsForTheSixthHolder`.

**Cost.** A member that answers pings but no query delays each such survey by that time.
