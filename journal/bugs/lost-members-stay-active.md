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

## Without its grantors

- **How it showed.** In 17 of 2,000 aged seeds a lost member stayed active for good, after its grantors had left or had their disks replaced. Since [the fix for retirements](retirement-forgets-replaced-members.md), nobody else was a witness.
- **Fix.** Up to 200 members, no witness is needed if a survey finds at most 2 silent or revoked members, the subject included. Those are a stale side, which newcomers could already leave behind. With 3, they could support a joiner with a panel of 8.
- **Still open** for 3 such members, which includes 2 old revocations, and above 200 members.
- **Tests.** `TestLostMemberIsEvictedWithoutItsGrantors`, `TestEvictionWithoutWitnessesLeavesOnlyAStaleSide`, `TestThirdSilentMemberNeedsWitnesses`.

### The survey gave a wrong 404

- **Found by** a model that did not write the rule, in a script. 21 of 56 founders are cut off, but every ping is delivered. 11 lose their leases and are evicted. 5 keep theirs on the grants of those, and give support to 5 of one group.
  The survey found no silent member, so the first 5 were evicted without witnesses, and then the others with them. All 10 kept voting, and a saved record got 404. A first script, with 12 of 28 cut off, did not fail.
- **Cause.** The argument needs the surveyed members to know of the earlier evictions. A reply to a ping does not show that.
- **Fix.** A member counts as unaware unless it confirms the collector's digest of the active members. The waiver of hidden grants has had the same survey since a6acd1e, and now has this one; no script was written for that.
- **Price.** An eviction that needs the survey is retried if 2 members have another view at that moment. That was not measured under heavy churn.
- **Tests.** `TestPingsAcrossPartitionDoNotSplitTheNetwork`, `TestMemberWithAnotherViewIsUnaware`.

## Under heavy churn

- **How it showed.** In `test/faults/turnover.toml`, 11 of 45 evictions took 42 to 181 s in place of about 25, with 11 or 12 votes and 8 to 10 witnesses. One group lost 4 members before the first was resolved, and kept an alarm. The checker also reported P7, because it takes a destroyed member for gone after 60 s.
- **Cause.** Each eviction that the subject had missed cost one witness, wherever in the network it was.
- **Fix.** A grantor counts only those that rank on the subject's panel. After a restart it has only their number, and counts all.
- **Test.** `TestOnlyMissedEvictionsOnThePanelCount`.
- **Still open.** The second run had no alarm at any of its three checks, and all 4 snapshots, but it **failed**:
  - 7 of 45 evictions took 42 to 139 s. With 3 evictions on the panel they need 13 signers, while a tenth of the members is silent and each entrant must first wait a departure timeout.
  - The checker reported 51 violations of P7. In all 12 that it prints, as in the 12 of the first run, the node was eighth behind a destroyed member that was not evicted yet. P1 to P6 held.
  - One newcomer stayed joining for 249 s, against a limit of 240 and a median of 25. With over 4 silent members it needs every affected one in one round. Above 200 members it may omit a silent subject; allowing that here contradicts `TestActivationNeedsTheAffectedMembersOrAllButFive`, and was not kept.
  - Both runs had 7 cores of a busy machine. The only run that has passed preceded the fix for retirements.
