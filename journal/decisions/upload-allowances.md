# Upload allowances

## Problem

A member that gave 50 MB filled 11 nodes in 4 s, and nothing recorded who did (K102).

## The entry node

| Option | Verdict |
| --- | --- |
| A token bucket | It allows twice the allowance in the first day. |
| 24 slots, each expiring with its latest charge | Chosen. No 24 hours exceed the allowance, and the state fits one sector. |

"New" needs the holders' knowledge. A flag in the replies would have changed three write paths. Instead a limited node
asks the member that it would forward to, so the connection is reused. An unlimited node asks nothing.

The count is written before the upload, and synced after each 1/16 of the allowance.

## Samples

| Option | Verdict |
| --- | --- |
| Sample by a hash of the key | The uploader avoids those keys. |
| Count copies, and allow 7 or 8 for each record | A node that sends one copy, and lets repair make the rest, gets 7 times the margin. |
| Private draws, divided by the members that have the record from this uploader | Chosen. |

The i-th holder to finish sees at least i copies, so an honest record weighs from 1 to 1 + 1/2 + ... + 1/7 = 2.6 times its
size, with no waiting. With 64 samples for each allowance, the limit of 3.5 is 6 standard deviations above that worst case.
The same query exempts hand-offs and repeated uploads: some nearby member has had those records for longer.

A forwarder's writes look like its own, and a modified node could call all of its writes forwarded. So the uploader signs
the key if it or a member of the group has an allowance. That is the one cost to an unlimited uploader: a signature and
101 bytes for each forwarded record. Holders verify it only for a sampled record, and once for each forwarder.

## Announcements

Each holder that misses an announcement takes 1/64 of an allowance before its sample's reply tells it. A fan-out of 4
would miss 2% of 40,000, which is 12 allowances, so it is 12. Newcomers and restarted members would leak as much, so a
process asks 3 members at its first write from a limited member. That needs no file, and costs an idle node nothing.

**Wrong guess:** that a write with the origin of an unlimited member need not wait for that fetch. Forged origins then
stored 0.30 allowances on 40 restarted members of 400.

## Results

40,000 members, 10 GB at 10 Gbit/s, one-way delays of 100 to 200 ms, 5% of the members down, and one seed. After 10% had
restarted, no method stored any more.

| The modified node | Allowances stored |
| --- | --- |
| Writes to whole groups | 3.27 |
| Writes one copy; pushes one copy | 3.23; 4.18 |
| Writes to only 3 holders; to 8 | 4.48; 3.39 |
| Writes through forwarders | 3.90 |
| Forges the origin of an unlimited member; of limited ones | 4.18; 3.44 |

An announcement takes 480,000 requests, 12 for each member. An honest allowance of 10 GB causes 42,000 in the whole network.

## Repairs

A member can list records in its own ranges, which its neighbours then fetch. Refusing a fetch would leave a comparison unfinished, and the record may be the last copy of a saved one.

| Option | Verdict |
| --- | --- |
| Sample a fetch like a push, and announce | An honest holder of last copies, or of others' failed uploads, would lose its own uploads for a day. |
| Bound the fetch by the others' summaries | Each repair would wait for two more replies. |
| Sample after the fetch | Neighbours that fetch at the same time vouch for each other. |
| **Sample before the fetch, and compare a sole source last** | Chosen. |

A neighbour samples what a limited member lists, once for each 1/(8 × rings) of its allowance, and asks the group, usually one member. If nobody else has the record, the lister is a **sole source** for a day, at that neighbour alone.
It is then postponed by the rule that a full node already had: a comparison skips it only once it has every saved record from the others. So a wrong verdict refuses no repair, and needs no signature or panel.
A fetched record must not exceed its listed size, which decides the chance of a sample. A join of 1.1 TB from members with 10 GB on 32 rings costs about 28,000 small requests, by calculation. Unlimited listers cost none.

| The modified node | Before | After |
| --- | --- | --- |
| Lists 12 allowances among 13 simulated nodes | One neighbour fetches over 10 | At most 2 in all, in 10 seeds of each of 4 scripts |
| Lists one record at a time to 384 neighbours, with 10 GB | No limit | 1.46 allowances |

To test wrong verdicts, 300 random seeds ran with a third of the members as permanent sole sources, and 300 with all. In 4 and 19, the record of a failed upload stayed on 1 to 4 members, which the simulator reports.
No check of a saved record failed.

With the worst method above, that is about 6 allowances. **What remains:** a cell that needs the node's report, because fewer than 3 other complete members answer within 0.5 s or the nearby members are asked, fetches all that it lists there.
After 4 crashes in the group its neighbours stored 12 of 12 allowances (`TestKnownBugRepairSpreadsAModifiedNodesRecords`).
No rule can refuse that and repair every last copy. `TestLastCopyOnASoleSourceIsRepaired` requires it. Each restart of a neighbour costs 1/256 of an allowance more.

**Wrong guess:** that the node can cause this alone, by a leave. That script stored 27 to 60 of its 60 records, but none in 20 seeds once pushes were dropped.
A push is stored whole before its samples count, and one of 1 MiB was 10 of that script's allowances. A push has at most 8 MiB, which is 0.08% of the default allowance.
Metering a push in pieces was not built: concurrent pushes would get around it, and it would slow the leave of a member with a tiny allowance.

## Steps of metering at dea3615

1. A holder samples the records that a limited member writes or pushes, one for each 1/64 of the allowance. A forwarded write carries its uploader's signature.
2. It asks the 14 nearest members about a sampled record. If one had it before, the sample is dropped. Otherwise its weight is divided by the number that have it from this uploader.
3. It signs the sample, and sends it to the uploader's [panel](../../docs/protocol.md), which counts each holder for at most one allowance.
4. Above 3.5 allowances, a majority of the panel signs an announcement. It spreads by gossip, and is valid with the signatures of over a third.
5. For a day, every member refuses the node's new records and pushes, and `network status` marks it as refused. A holder also refuses it above 1.5 allowances of its own samples.
