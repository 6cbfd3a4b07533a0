# A pruner's crash left its last deletions unverified

- **Found by** a model that did not write the code, as a case that the checker excused and P5 did not. It is reproduced in the simulator.
- **Symptom.** A pruner crashes just after a deletion, and returns 4 departure timeouts (*T*) later. Every notary ran throughout, and the deletion stays unverified.
- **Cause.** Only a recorded head shows an auditor by when a deletion was made, and the pruner kept it to itself for up to 1.25*T*. After 3*T*, the proofs count as stale.
- **Fix.** The pruner sends each new head at once to its collector, or below 64 members to the notaries. The receiver keeps the latest, and forwards it after 1.5*T* unless the pruner's own report has passed. The checker again reports a violation for a crash or pause from 1 s after the decision.
- **Result.** On 12 processes, a member was killed 1 s after its first deletion for 5*T*: 42 of its 42 deletions were unverified before, and 0 of 47 after.
- **Safety.** No rule of the verifiers changed (A7). The head is signed and durable, and any collector could already delay or drop it. The request runs in its own task after the outcome, so nothing waits for it (A8).
- **Cost.** One signature and one request per batch, or one per notary below 64 members, with one round at a time. A notary gets no further head unless a pruner fails. A collector of aa26e3ce refuses the method, and holds nothing. The deletions of a member that never returns now count as lost, where the audit did not see them.
- **Tests.** `TestCrashOfAPrunerKeepsGroupsVerified`, `TestReportedHeadIsNotForwardedAgain`, and the "killed" cases of the checker's judge. `TestCleanStopReportsTheHead` now drops the new requests, which would hide a missing report.

## Rejected, by reading

| Option | Why not |
| --- | --- |
| Report each head to the notaries at once | A cell's pruning has many batches, and the notaries' budget is one head per member and *T*. |
| Record the intent before the deletion | Pruning would wait for a notary. |
| Send the head before its fsync | A power loss would make an honest member fail audits. |
| Accept stale proofs of an evicted pruner if its group is right both at the proofs and at the head | It verifies proofs of any age, and fails wherever the group has changed meanwhile. |

## A clean stop dropped the held heads

- **Found by** a model that did not write the fix, on real processes: a pruner was killed, and the notaries were restarted one at a time. The checker excused that.
- **Fix.** A clean stop and a leave forward the unreported heads and the open batch, before a notary ends its log, and refuse to hold more. The checker no longer requires one notary to run throughout.
- **Cost.** Up to 1 s of a stop or leave, if the node has such a head and a notary is silent.
- **Tests.** `TestHeldHeadSurvivesACleanStopOrALeave`, and the judge's "killed pruner after a rolling restart".

## Still open

A crash between the outcome's fsync and the arrival of the request, or a failure of both the pruner and the holder. Only a deletion that waits for another member would exclude the first. `TestKnownBugCrashBeforeAHeadIsHeldLeavesGroupsUnverified` shows it.

## Three leads on held heads and tombstones

Found by reading, by a model that did not write the code. Each test below failed before its fix.

| Lead | Result | Test |
| --- | --- | --- |
| A failed hold is never repeated | True, and a head that appeared during the pause after a failure was not held at all. The pruner now tries each head up to 3 times, *T*/4 or 10 s apart. That triples the requests to members that never hold one, such as those of aa26e3ce. | `TestFailedHoldIsRepeated` |
| A collector passes on a lost chain's head after the auditor has accepted the loss | True. Each report of the new chain had a lower count, and so postponed the old head by 1.5*T*, without a bound. The new chain's heads were not held meanwhile. A head is now postponed once, and a hold with no greater count passes the earlier head on at once. | `TestReportsOfANewChainPostponeALostHeadOnce`, `TestHeadOfANewChainIsHeldAndTheLostOneForwarded` |
| Tombstones exceed the log of a small notary | No bug, by arithmetic. A log ends at its first checkpoint if that takes a quarter of the notary's space for logs, or the rest of it. 30 daily logs fit only if each is below 3% of that space, so such a notary stops attesting in any case, with `notary_stopped`. For 5,000 tombstones on 32 rings, they need 1.2 GB of capacity. | `TestSmallNotaryKeepsRecentLogs` has the stop |

An honest collector thus passes a head on within 3*T* of its arrival. A dishonest one can for the 2 days in which a notary accepts a relayed head, and the auditor then has to accept the same loss with a later date.
