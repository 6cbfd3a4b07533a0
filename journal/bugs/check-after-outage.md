# `check` said `low` for a record with 7 copies, long after an outage

- **Found by** a tester, a model that did not write the code, at 42cce5c. A check during a 2 s outage, and another 15 s later, with holders that are not the gateway's neighbours.
- **Cause.** A peer counts as stalled until it replies, and a round challenges no stalled member.
- **Fix.** A check first pings the holders whose last failure is over 3 s old, and waits for the results.
- **Test.** `TestCheckAsksHoldersThatFailedLongAgo`.
- **Cost.** Up to 2 s for a check whose holder is still down and has not been asked for 3 s.
