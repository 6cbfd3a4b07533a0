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
