# A leaver exited although no member had its departure

- **Found by** the simulator, seed 205002201 at 3c72f01.
- **Symptom.** Five leavers departed while gossip was dropped, and exited. They were evicted later, so every node had a possible-loss alarm and missing keys got 503. No record was lost.
- **Cause.** A leaver announced its departure once, and ignored the replies.
- **Fix.** It repeats the announcement until a member has saved it, for at most 2 departure timeouts.
- **Test.** `TestLeaverWaitsUntilItsDepartureIsSaved`.
- **Cost.** A leaver that is cut off at its departure exits up to 20 minutes later. After a longer outage it logs a warning, and is evicted as before. A start with a saved departure announces it once.
