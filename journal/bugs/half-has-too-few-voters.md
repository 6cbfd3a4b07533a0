# Under 80% of a reachable half can vote (open)

- **Found by** `TestHalfOfANetworkKeepsVoting`, when the timing of [K157](k157-retired-eviction.md) made seed 1 draw another half. 0070265a pinned the previous half, which left the failure without a test.
- **Symptom.** 39 of the 50 reachable members vote, and 10 s later 38, against a limit of 40, in a partition and after a power loss. The same half gives 38 at c80ea2a7, so it is no regression.
- **Cause.** A member needs grants from over a third of its panel, and some panels lie mostly in the unreachable half. The [model](../decisions/lease-quorum.md) puts 2.1% of even splits under 80%. The panels of this half were not counted.
- **Fix.** None attempted. Each modelled quorum that keeps more voters leaves more lost members unevicted.
  In 4,000 modelled even splits of 100 members, a panel of 32 with 11 grants, 8 of them leased, kept 99% of a half voting and never under 88%. Today's rule kept 90%, and under 80% in 66 splits. That model had no evictions.
  It was not built: it doubles the heartbeats, and leases and evictions of the two sizes need not intersect during an upgrade.
- **Test.** `TestKnownBugHalfOfANetworkHasTooFewVoters` runs the whole script on that half. It fails under 38 voters, and on any check after the heal.
  `TestHalfOfANetworkKeepsVoting` keeps the limit of 40 on the pinned half, and on the half that seed 1 drew at c80ea2a7. With `-sim.script-seeds` above 1 it draws its halves.
