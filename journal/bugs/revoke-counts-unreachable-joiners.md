# `revoke` counted joiners that no peer could connect to

- **Found by** a tester, a model that did not write the code, on real processes at 3c54913.
- **Symptom.** 3 replacements had a wrong `peers.advertise`. `revoke` of 3 of the 7 founders, 8 s after their start, succeeded, and writes then got 503.
- **Cause.** [The survey](revoke-counts-blocked-joiners.md) relied on the joiner's alarm, which waits 30 s because NAT traversal can take that long. The join is blocked from the start.
- **Fix.** A joiner reports `no_address` at once, with the health `ok`, and `revoke` does not count it.
- **Tests.** `TestRevokeCountsOnlyJoinersWithoutProblems`, `TestSurveyReportsAJoinerWithoutAnAddress` in the simulator, and a case in the health verdicts.
- **Cost.** A new problem code. A revocation that depends on joiners behind a router is refused until they have an address.
