# A joiner completed the absent quorum of 4 evicted lease holders

- **Found by** a tester, a model that did not write the code, by reading the safety argument at 5dd9ac7. A simulator script with chosen panels then gave 404 for a saved record on 4 of 4 seeds.
- **How it showed.** 12 of 28 members are cut off. Four keep their leases on the grants of the other 8, which are evicted. Newcomers on the large side evict the 4, and a node joins on their side.
- **Cause.** [The rule on newcomers](newcomers-evict-lease-holders.md) tolerates 4 evicted lease holders, because a quorum needs 5. It counted only active members, but a joiner votes within its reach.
- **Fix.** An absent vote needs a recent round with 5 leased grants, which such a side cannot give. The other direction needed no change: that side's write quorum leaves the large side with 5 silent holders.
- **Rejected.** Surveying the joiners misses those that start behind the partition. Confirmation by leased members only misses those that start before the leases lapse. Giving no vote at all on unleased grants would delay writes after every mass lapse.
- **Tests.** `TestJoinerGivesAStaleSideNoAbsentQuorum`, `TestStaleSideSupportsNobody`.
- **Cost.** After a start of the whole network, a few more rounds of heartbeats. A node with only 4 leased grantors answers reads and writes, but gives no absent vote.
