# K74: missing keys get 503 until a revocation

- **Found by** a tester, a model that did not write the code, at 42cce5c. **Open.**
- **Symptom.** If a member is destroyed while 4 others of its group restart, are evicted or leave, unwritten keys of that group get 503, with a possible-loss alarm, until the authority revokes it. Saved records stay readable.
- **Tests.** Each is expected to fail, and also requires that the revocation ends both. [faulty-holders.md](faulty-holders.md) has the shares.

| The other 4 | Test | Is there a safe rule? |
| --- | --- | --- |
| Restart (84%) | `TestKnownBugRestartWithOneMemberMissing` | No: `TestRestartsAreIndistinguishableFromRollbacks`. |
| Leave (12%) | `TestKnownBugLeaversBesideADestroyedMember` | Not with today's departure record, which is the same after the loss of a disk. A signed statement of the verified ranges might give one. It was not built. |
| Are evicted and return (4%) | `TestKnownBugReturnersBesideADestroyedMember` | Unknown. |

**Attempt.** With returners trusted, the third test gets its 404. To check the argument against that, a script cut off a group, let its successors save a record, evicted those, wiped the next 7 and let the first group return.
None of the 10 seeds that completed the set-up gave a wrong 404, so the argument is not confirmed. But the script has one order in which the returners learn of the evictions, and the safety argument would need every order.
Without that proof the node cannot tell, and the 503 stays.
