# The steps of the `first-start` recovery undid revocations

- **Found by** a tester, a model that did not write the code, on real processes at 2442449 (3 of 3 runs).
- **Symptom.** After every member table was lost and the documented steps were followed, a revoked node joined and gave receipts.
- **Cause.** Members keep delivered revocations only in `membership/`, so only the authority's network file still had them.
- **Fix.** The steps now install that file. With it on one member, the tester's control showed the bug in 0 of 2 runs. No code has changed, so there is no new test.
