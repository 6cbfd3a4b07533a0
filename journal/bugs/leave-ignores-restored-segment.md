# A leaver departed with the records of a restored segment

- **Found by** a tester, a model that did not write the code, at 6aa622b. A segment was completed under a running node, which then left with exit status 0. 61 last copies stayed on its disk and got 404.
- **Cause.** The store kept the file for its next start, but told nobody, so the leave saw an empty store.
- **Fix.** The node raises an alarm that asks for a restart, and the leave waits for that. A leaver also lists its directory, for segments that were missing at the start.
- **Test.** `TestLeaverHandsOverARestoredSegment`, with two mutations.
- **Cost.** Such a leave needs a restart. Until then, the restored records are not served.
