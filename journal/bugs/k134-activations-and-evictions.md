# K134: activations, steps and evictions beside paused members

- **Found by** a model that did not write the code, which traced the [run on 1,000 nodes](../decisions/full-size-baseline.md).
- **Symptom.** With 5% paused, returners stayed `joining` long after their copies, and the last eviction after a loss of 10% took 2.8 departure timeouts.

## Activations and steps

| Cause | Fix | Test |
| --- | --- | --- |
| Each round of pings discarded the earlier answers. | An answer counts for a departure timeout, if 13 of the now silent member's panel could evict it without any newcomer. | `TestPingsOfSeveralRoundsAddUp`, `TestEarlierAnswerLeavesASilentSubjectEvictable` |
| A silent displaced member always blocked, because it might never dial the active node. | Nearly all are the newcomer's neighbors, which send it heartbeats. They count like subjects. A member that has dialed a joiner also dials it once it is active. | `TestSilentNeighborDelaysOnlyTheConfirmation`, `TestUndialableMemberDialsAJoinerThatActivatedDuringItsSilence` |
| A failed round was repeated at each change of the local state, and polled one panel after another. | Rounds back off to 1 s. Panels are polled together, and after a refusal once in each heartbeat interval. | `TestFailedActivationIsRepeatedAtABoundedRate` |
| The replies to a step were discarded at each retry, and a new step waited for the retry of the last. | They are kept, as those to an activation. A new record starts a round at once. | `TestConfirmationsOfAStepAddUp` |

**Argument.** Safety never rested on the pings, but on the confirmation, which needs the same members as before. The pings only keep newcomers from blocking the eviction of a lost member.
[An earlier attempt](lost-members-stay-active.md#confirmations-were-discarded-at-each-retry) kept answers without a check, so a waiting wave could activate just after a loss. The poll of the panel prevents that.
A kept reply to a step says that the record is saved, which stays true, and it ends with a new record of either side. It needs no merged panel, because it counts for no activation.

**Gain.** One simulated run each, with 30 returners among 300, round trips of 80 ms and pauses of 10 to 80 s. Seconds until half, 90% and all:

| | Active | Confirmed | Pings; polls of silence |
| --- | --- | --- | --- |
| Before | 4.5; 41; 86 | 41; 86; 88 | 19,500; 7,600 |
| All but the rule on neighbors | 4; 41; 50 | 27; 59; 78 | 12,000; 840 |

The pauses differ between builds, and decide most of these times. The rule on neighbors showed no gain in such a run. So it was measured on 450 first attempts of 25 joiners among 225 members, with equal pauses: 381 succeeded without it, and 411 with it.

**A regression, found by a model that did not write the change.** For a member with an earlier answer, 11 signers were first enough. Among 206 members, 5 newcomers then activated beside a destroyed member, one more of its panel was lost, and it was never evicted: that one's successor is no witness, so 13 votes were needed.
Every silent member now needs 13 possible signers, as in the release. The gains above were measured with 11.
With 6 of 40 members silent at every attempt, a newcomer therefore still waited.

**Silent members on each other's panels.** A silent member that has 13 signers either returns and signs, or is evicted and has a successor. So the newcomer polls again for the others, with the successors of those that have passed, until none is left or none passes.
Each still needs 13 signers, 6 of them on its present panel, and no newcomer is one. A successor under aa26e3ce refuses, which only keeps the wait. A newcomer still waits if no order exists, because it could then block the evictions.
`TestSilentPanelsDelayNoActivation`, `TestSilentSubjectsMustBeEvictableInSomeOrder`. The request gains one optional field.

**What remains.** Pruning waits for neither of these, because it depends only on the reach.

- 9% of first attempts still fail, mostly because under 13 of a silent subject's panel could sign. With 11, 440 of the 450 succeed. That was not kept: one more loss on that panel would need a revocation.
- A confirmation needs each of about 18 affected members, so by calculation 60% wait for the end of a pause. The displaced members alone might do, if they durably refused grants to the subjects that they have lost.
  That is a new safety rule for a new feature level, and was not built.

## Evictions

- **Cause.** A signer that had not reached its panel for a lease duration measured every silence from zero again. By calculation that withheld 6% of the votes, beside the 5% that were paused.
- **Fix.** The silence from before the latest interruption counts, once the signer has reached its panel again for half a lease. The interruption does not count. `TestSilenceSurvivesOneInterruption`.
- **Argument.** The quorums intersect if the signer has granted nothing for a departure timeout, and the measure never exceeds the time since the last heartbeat.
  Reaching the panel only protects running members from an eviction just after a partition. Such a member has still been silent for a whole timeout in which the signer was connected.
- **Cost.** After a partition, a member that the signer had last heard 3 heartbeat intervals earlier has that much less time to be heard again. [An earlier trial](lost-members-stay-active.md#confirmations-were-discarded-at-each-retry) with pauses of 15 s had shown no gain.

250 simulated members without stores, a departure timeout of 100 s, 5% paused, 6 seeds. Share of the lost members that are evicted:

| | 130 s | 160 s | 200 s | 300 s | 400 s |
| --- | --- | --- | --- | --- | --- |
| Loss of 10%, before | 86% | 91% | 97% | 100% | 100% |
| After | 87% | 96% | 100% | 100% | 100% |
| Loss of 30%, before | 16% | 18% | 21% | 36% | 45% |
| After | 16% | 21% | 34% | 55% | 88% |

**A loss of 30% stayed slow,** until [signers used a larger sample](lost-members-stay-active.md#signers-that-reach-half-of-their-panels). Even without pauses, only 66% of the panels have 11 running members, and 25% have the 13 that are needed once some were replaced. The rest wait for other evictions, or for [a revocation](lost-members-stay-active.md).
Votes of several polls do not add up either: each signature denies the member a grant for good, so a collector asks for them only when a quorum is available.

## The turnover scenario

`test/faults/turnover.toml` passed at b4bbf590, in one run on 5 cores: P1 to P7 held, and no revocation was needed. 18 of 18,180 writes failed although at most 2 of their groups were down. In the first, 3 members had no lease or were catching up after the outage of a third.
