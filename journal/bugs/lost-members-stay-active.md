# A loss of just under a third can need a revocation (open)

- **Found by** the model that repaired [the rule on newcomers](newcomers-evict-lease-holders.md), with random histories of joins and 3 losses of under a third each, in networks of up to 28.
  A lost member was still active after 12 departure timeouts in 10 of 96 histories, both at 42cce5c and with that repair. In 19 of those 20, at least 7 members were lost at once.
- **Cause.** Panels are samples, so 7 lost members of 22 can be 6 of a panel of 16. Behind a partition, such members keep their leases, and the others cannot tell that from a loss.
  A newcomer that has had no heartbeat from the lost member is also no witness if it ranks behind an evicted member, however old that eviction is, unless [3 signers know what it has missed](retirement-forgets-replaced-members.md).
- **Effect.** The members stay in their groups until they return or are revoked. Writes fail in groups with 3 of them, and with 5 or more silent members newcomers stay joining.
- **Why no quorum of a panel avoids it.** A member with k of its panel behind a partition sees the same as one whose panel has k running members. So it can be evicted with k silent ones only if k grants give no lease. A loss of under a third can include any k, up to all 16 in a network of 52.
  Each higher lease quorum therefore only moves the limit, and [already 5 leased grants](../decisions/lease-quorum.md) let only 79% of a half vote, where about 90% are promised.
- **Rejected.** Leases and evictions by a share of the whole network would be exact, but need a message to every member in each lease duration, and a new form of eviction.
  The [missed removals](revocation-and-joins-block-evictions.md) do not help in the test, where the lost members really could hold leases. They could replace the witnesses for at most 6 lost members, which was 1 of those 20 histories.
- **Test.** `TestLossOfUnderAThirdNeedsNoRevocation` is expected to fail, and shows the first cause. `TestRandomJoinsAndLossesNeedNoRevocation` leaves both out.
- **Independent check: confirmed.** A model that did not write the argument found no evidence that separates that test from the partition.
- **Second independent check, by a model: no limit of the fault model.** The two executions are indistinguishable, but only the panel rule forbids an eviction in the second. No promise lets 7 of 22 members vote.
  With leases from over 1/3 of the whole network and evictions by 2/3 of it, those 7 have no lease, a half has one, and any loss of under a third is evicted. That option was rejected above for its cost, so the row is an open bug again.

- **Whole-network leases, considered again and not built.** In the test, 5 lost members have 6 of their panels among the lost, and a sibling test shows them voting behind a partition. So no rule of the signers alone may evict them, nor the member of `TestKnownBugStoppedPanelMembersDelayAnEviction`.
  The subject must give up that lease, which takes a new feature level, and the rules on witnesses, hidden grants and confirmation for a panel of the whole network.

## Signers that reach half of their panels

- **How it showed.** On 1,000 real nodes, 155 of 330 lost members were evicted in 3 departure timeouts.
- **Cause.** A signer counted silence only while it reached 9 of its own panel. After the loss of a third, with some members paused, a fifth of the others do not. They began to count only after other evictions, and then needed a whole departure timeout.
- **Fix.** Each heartbeat reply says how much of the replier's panel answers it. A signer also counts silence while 7/12 of about 150 sampled members answer (`lease.ReachSample`). The rule only keeps an even split from evicting anybody, and no quorum relies on it.
- **It would have widened [another bug](evictions-overtake-leases.md),** whose fix costs up to a lease duration for each step of a cascade.
- **Test.** `TestSignersWithHalfOfTheirPanelsEvictInTime`, `TestReachSample`.

250 simulated members without stores, 3 seeds. Lost members that are evicted after so many departure timeouts:

| | 1.3 | 2 | 2.5 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| 75 lost, and 9 paused for 0.1 to 0.8 timeouts at a time: before | 14% | 31% | 44% | 64% | 96% |
| The larger sample alone | 45% | 97% | 99% | 99.6% | 100% |
| With the other fix | 41% | 66% | 84% | 96% | 100% |
| 82 lost, none paused: before | 34% | 34% | 86% | 99% | 99.6% |
| The larger sample alone | 99% | 99.6% | 99.6% | 99.6% | 99.6% |
| With the other fix | 58% | 85% | 98% | 99.6% | 99.6% |

One member was never evicted, in every build. The run on 1,000 nodes was not repeated.

## Without its grantors

- **How it showed.** In 17 of 2,000 aged seeds a lost member stayed active for good, after its grantors had left or had their disks replaced. Since [the fix for retirements](retirement-forgets-replaced-members.md), nobody else was a witness.
- **Tried and removed** (32cb0a7f). Up to 200 members, no witness was needed if a survey found at most 2 silent or revoked members, the subject included. That ended those stalls.
  But those 2 could keep leases after their eviction, where a6acd1e refused it, and no quorum may get weaker. `TestOnlySilentMemberIsNotEvictedWithALease` shows such a lease holder, and a mutation restores the waiver.
- **Price.** 6 of 1,000 aged seeds (8100001 on) stall again. In the 5 that were read, the grantors began to leave or to be emptied within a second of the loss.
  A case of `TestNewcomersEvictALostMemberInAnAgedNetwork`, with 24 newcomers beside 9 grantors, had come to rely on the waiver. It now has 11 newcomers, and the displacement is a case of the expected failure.
- **At f9a6f465,** 13 of 2,000 aged seeds (9100001 on) fail by this. Each logs "much of its panel was evicted" for the lost member, with at most 1 witness.
  In 12, most or all other members were asked to leave within 17 s of the loss. In 9101410 their disks were replaced. In the 4 with 2 lost members, leavers also stay `leaving`, because a proof needs 6 of 7.
- **Displaced grantors** have the evidence, and drop it. They could keep their counts and answer a survey. That was not built: none of those 5 seeds had one left.
- **No replacement was found** for the other cases. No remaining member has any evidence that separates the loss from a partition which has outlasted 11 evictions and two snapshots.
  - Entrants could copy the grantors' counts of missed removals. That needs a new request, and comes too late if the grantors go within a heartbeat interval.
  - A lease on unleased grants could permit only grants, and no votes. But a leased grant would then no longer show that its sender is not evicted, on which the whole induction rests. Not built.
- **Fix: the counts are copied.** Up to 200 members, a node that ranks on a panel, also as a joiner, and has no count for its subject, asks that panel. Leavers keep their counts until they depart.
  It takes the third lowest of the replies that have its own active members, tombstones and revocations, and counts on from there. `TestLostMemberIsEvictedWithoutItsGrantors` has the leaves, the displacement, and disks that are replaced 1 s apart.
- **Argument.** A count is an upper bound for a given set of removals, so it holds for any node with that set, and the third lowest is at least an honest one.
  A signer without a heartbeat reports every missed eviction, not only those that rank on the panel, and adds the 4 members that may be unaware of newcomers. The subject has no other grantors, so unlike the waiver this leaves no lease: `TestCopiedCountsExcludeALease`, `TestCopiedCountsKeepTheMissedEvictions`.
- **Cost.** One peer method, which aa26e3ce refuses. In a network with departures, a node that enters panels sends it to their members once, or once in each lease duration while nobody has a count.
- **Still open.** `TestKnownBugLostMemberOutlastsItsGrantors`: all but 2 grantors lose their disks at once. No 3 disks then have anything that the partition lacks. The test also checks that a revocation ends the stall.
- **In `TestAgedSeeds`.** After unrelated changes, seed 4 drew this case: one member was lost, and all 7 others had their disks replaced within 1.1 s. The seed was kept, and the bug not fixed. A run in which under a third of a lost member's grantors still have their disks now revokes it and goes on, and the test ends as an expected failure. Such runs have a ceiling of 0.65%, the earlier measurement.

### The survey of that waiver gave a wrong 404

- **Found by** a model that did not write the rule, in a script. 21 of 56 founders are cut off, but every ping is delivered. 11 lose their leases and are evicted. 5 keep theirs on the grants of those, and give support to 5 of one group.
  The survey found no silent member, so the first 5 were evicted without witnesses, and then the others with them. All 10 kept voting, and a saved record got 404. A first script, with 12 of 28 cut off, did not fail.
- **Cause.** The argument needs the surveyed members to know of the earlier evictions. A reply to a ping does not show that.
- **Fix.** A member counts as unaware unless it confirms the collector's digest of the active members. The waiver of hidden grants has had the same survey since a6acd1e, and keeps this one; no script was written for that.
- **Price.** An eviction that needs the survey is retried if 2 members have another view at that moment. That was not measured under heavy churn.
- **Tests.** `TestPingsAcrossPartitionDoNotSplitTheNetwork`, `TestMemberWithAnotherViewIsUnaware`.

## Under heavy churn

- **How it showed.** In `test/faults/turnover.toml`, 11 of 45 evictions took 42 to 181 s in place of about 25, with 11 or 12 votes and 8 to 10 witnesses. One group lost 4 members before the first was resolved, and kept an alarm. The checker also reported P7, because it takes a destroyed member for gone after 60 s.
- **Cause.** Each eviction that the subject had missed cost one witness, wherever in the network it was.
- **Fix.** A grantor counts only those that rank on the subject's panel. After a restart it has only their number, and counts all.
- **Test.** `TestOnlyMissedEvictionsOnThePanelCount`.
- **Not enough.** The second run had no alarm at any of its three checks, and all 4 snapshots, but it **failed**:
  - 7 of 45 evictions took 42 to 139 s. With 3 evictions on the panel they need 13 signers, while a tenth of the members is silent and each entrant must first wait a departure timeout.
  - The checker reported 51 violations of P7. In all 12 that it prints, as in the 12 of the first run, the node was eighth behind a destroyed member that was not evicted yet. P1 to P6 held.
  - One newcomer stayed joining for 249 s, against a limit of 240 and a median of 25. With over 4 silent members it needs every affected one in one round. Above 200 members it may omit a silent subject; allowing that here contradicts `TestActivationNeedsTheAffectedMembersOrAllButFive`, and was not kept.
  - Both runs had 7 cores of a busy machine. The only run that has passed preceded the fix for retirements.
- **At 5126687b,** on 5 cores shared with other tests, all 45 evictions took 21 to 49 s, against a limit of 60. That run has no verdict: after the kill of 33 nodes, one took 250 s to become active again, against a limit of 240, with a lapsed lease and a warning of overload. It was then stopped.

### Confirmations were discarded at each retry

- **Found by** a simulated copy of the scenario, `runHeavyChurn`. It is worse than a delay: some lost members were never evicted.
- **Cause.** An activation needed all of about 28 affected members, or all but 4 of the network, in one round. With 5 paused and 3 lost at any time, that is rare. The newcomer had by then displaced signers, and abstained. Enough of those block an eviction, and the lost member then blocks their confirmations.
- **Fix.** A reply counts in later rounds, and a confirmed member is not asked again.
- **Why it is safe.** A reply says that its sender has saved the record, which stays true. The confirmation must hold for ever after its round, so it never relied on a reply being recent, and a round already evaluates delayed replies against the latest table.
  The abstention of a lease duration still runs from the last reply. The rest of a reply is bounded as follows:
  - Its unconfirmed keys and activation only shrink until the replier signs a new record, which invalidates the reply. So does a new record of the newcomer.
  - Its panel orders concurrent newcomers, by the time at which it was sent. A round with at most 17 active members merges no panels, so its replies are not kept.
- **Tests.** `TestConfirmationsOfSeveralRoundsAddUp`, `TestRepliesWithoutMergedPanelsCountInOneRound`, `TestHeavyChurnBlocksNoEviction`. The last detected the old rule in only some seeds, so it now also loses a fifth of the requests: the old rule fails 5 of 5 seeds, and the new one passes 10 of 10. The table is without that loss.

| 8 seeds, with 360 lost members and 600 joins | Never evicted | Others over 60 s | Longest eviction | Joining at the end | Longest join |
| --- | --- | --- | --- | --- | --- |
| Before | 19 | 20 | 256 s | 48 | 256 s |
| Replies are kept | 0 | 1 | 72 s | 0 | 166 s |
| Also, a signer's full departure timeout of silence survives its own pause | 0 | 1 | 79 s | 0 | 131 s |
| Replies are kept, and an activation may start if all but 4 members have answered a ping within a departure timeout | 0 | 1 | 103 s | 0 | 51 s |

The third row was not kept: it lets a signer vote sooner than in a6acd1e, for no clear gain.
Nor was the fourth, although it cuts the slowest tenth of joins from over 41 s to about 16. A waiting wave of joiners would activate just after a permanent loss, stay unconfirmed, and could block the evictions for good. That trades a delay for a stall.
The remaining delay is from signers that were paused for 15 s and then wait 20 s, which is an eighth of all members.

### On real processes

Both runs of `turnover.toml` had a lower priority than other work on 32 busy cores. Neither needed a revocation, and P1 to P6 held.

| Run | Evictions over 40 s, of 45 | Longest join, against a limit of 240 s | P7 with the old check | With the new one |
| --- | --- | --- | --- | --- |
| With kept replies | 41, 51, 98 s | 135 s | **6 violations**, all behind the member that took 98 s | Held, with the times of the evictions taken from the logs |
| At 61e99741, now 2e47ba18 | 46, 53, 63 s | 200 s | Held | Held |

- **The old check was wrong.** It took a destroyed node for gone after 30 scaled minutes, and accused the successor of keys that were not in its range. It noticed a late eviction only if that successor happened to return from a fault. And the protocol evicts nobody while over 3 of the panel cannot sign and some of it has been replaced.
- **The new check** polls the tables for each eviction. One that is late is a violation by itself, unless too much of the panel was not voting; it is then unjudged, which happened once in each run. A return is judged with the destroyed node as a member until its eviction.
- **Independent check, by a model: accepted.** It is looser only in that unjudged case.
- **That exemption is removed.** Every eviction after 30 scaled minutes is a violation, unless under 7 members would remain. The second run above would fail by its eviction after 63 s.
- `lose-founders.toml` and 2 minutes of random faults passed with it. `stale-founder.toml` failed P6 and P7 beside those two on 4 cores, where running nodes lost their leases, with no late eviction. Alone on those cores, with the machine still busy, it passed 3 of 3 times, and 2 of 3 at aa26e3ce.
