# Leases while half of a network is unreachable

## Problem

A lease needed 6 of 16 grants, all from members with leases. With half of the members unreachable, a tenth of the rest have fewer than 6 of their panel. Their grants stop counting, further leases lapse,
and the network stops voting although nobody can be evicted. `TestHalfOfANetworkKeepsVoting` fell below 80% on 6 of 6 runs.

## Options

Unleased grants were excluded because such a member may have been evicted and replaced by a signer, unknown to the subject. So every weaker lease rule needs a stronger eviction rule. A lease on G grants, L of them leased,
is safe against S signers, W of them witnesses, if L + S > 16 or G + W > 16.

A throwaway Monte Carlo model drew random panels and iterated leases and evictions to their fixed points: 2,000 even splits of 100 members, and 300 losses of each size.

| Lease (G, L) | Eviction (S, W) | Voters in a half | Splits under 80% | Lost members never evicted, of 25 / 33 / 40 |
| --- | --- | --- | --- | --- |
| 6, 6 (before) | 11, 6 | 19% | 87% | 0 / 0.1% / 77% |
| 6, 0 | 11, 11 | 91% | 0.5% | 15% / 43% / 95% |
| 5, 5 | 12, 6 | 93% | 4.5% | 0 / 12% / 99% |
| 6, 5 | 11, 11 or 12, 6 | 79% | 18% | 0 / 1.2% / 90% |
| **6, 4** | **11, 11 or 13, 6** | **90%** | **2.1%** | **0 / 2.3% / 94%** |
| 6, 3 | 11, 11 or 14, 6 | 91% | 0.6% | 0 / 15% / 94% |
| 5, 4 | 12, 12 or 13, 6 | 97% | 0.1% | 0 / 36% / 99% |

(6, 4) leaves the ordinary eviction, in which every signer is a witness, as it was. With 1,000 members it keeps 88.5%. Its price is that revocations become necessary after the loss of about a third of a network, a little earlier than before.
One even split of 100 in 50 still falls under 80%, by the draw of its panels. A panel of 32 would make both thresholds sharper, but doubles the heartbeats and the size of a tombstone; it was not modelled.

## A gap in the old rule

`TestLeaseAndEvictionQuorumsIntersect` enumerates every division of a panel. It also lets evictions shrink the panel, as they do near 17 members. There 5 witnesses were more than a third of 14, while the subject still had 11 unleased grants of 16.
Heartbeats now carry the size of the subject's panel, and witnesses are counted against that.

## After the heal

In an even split about 40% of the members reach a majority of their own panel, and signed evictions that could not succeed. Each subject had to raise its incarnation after the heal, and without a lease it then distrusted its disk.
A collector now polls before it asks for signatures, so such a split costs no vote.

## Evictions in both directions

The first script did not fail, for two reasons. Votes from failed evictions made the group raise its incarnations, which hid the fault. And the eviction of its successors widened its cell beyond what it had once completed.
With the group's 2 neighbours evicted too, and heartbeats allowed between the group and the uninformed side, 6 of 6 runs gave a wrong absent vote or 404.

| Option | Verdict |
| --- | --- |
| Signers replicate each vote to their own panels | 256 messages and fsyncs per eviction, and the replacements must still learn of it in time. Not built. |
| Count the evicted members near the cell | Misses successors further away, and a source that knows only of their eviction vouches for them. |
| Only the panel of the last lease can restart it | Chosen. It costs 16 saved positions, and nothing unless about 11 of them are evicted or silent during one lapse. |

A node that cannot tell raises its incarnation, so its own grants stop counting as evidence for others. That keeps the induction intact.

## On real processes

100 processes on one 8-core machine, `hour` = 2m, split evenly for 60 s. One member was killed just before the heal. One run each.

| Build | Voters on the two sides after 10, 30 and 60 s | All vote after the heal | Alarms |
| --- | --- | --- | --- |
| edc7aa7 | 44 + 45, 31 + 37, 6 + 4 | 3.2 s | None |
| This rule | 44 + 45 throughout | 3.0 s, against a lease of 10 s | None |

This run did not reproduce a slow heal with edc7aa7, so the cause given above is by reading.

If the unreachable half lost power instead, every intact node also votes within a lease. But where 4 restarted members share a group with one that died, the possible-loss alarm is raised, in 5 of 6 simulator seeds.
Those 4 could be snapshots and the dead member the last holder, so the test allows the alarm in exactly that case.

## Partial rounds stay

Idle CPU per node, for 100 empty nodes with one ring over 60 s: 0.34% of a core with rounds of 6 members, and 0.58% with all 16 in every round. The bound is 0.5%.
