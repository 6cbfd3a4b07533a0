# After the `first-start` recovery, a member that had rejoined leaves again

- **Found by** a tester, a model that did not write the code, on real processes at 2442449 (3 of 3 runs, and 0 of 1 at 42cce5c).
- **Symptom.** A leaves, B stops and is evicted, and A rejoins. All running members lose their tables and get `first-start`. When B returns, A prunes its store with proofs and exits. No record is lost.
- **Cause.** The recovery resets A's incarnation, so B's record of its departure supersedes its own. A then cannot tell its disk from a snapshot from before the leave, which must finish that leave.
- **Fix.** [`network recover`](../decisions/network-recovery.md) starts a generation that refuses the old records.
- **Test.** `TestRejoinedMemberStaysAfterARecovery`.
