# The exact rules of leases, evictions and confirmations, and why they suffice

[docs/protocol.md](../../docs/protocol.md#leases-and-eviction) had 8,700 words, and listed exceptions before it gave a model. It now has a glossary, the fault model, numbered invariants and the rules in short.
This entry keeps the counts and the argument that did not fit, as they stood then.

## Leases and eviction

To **vote** is to give a write receipt, a possession proof or an "absent". A node votes only while it holds a lease.

A node's **panel** is the 16 distinct other active members nearest to SHA-256(position, i), for the bytes i = 1 to 16.
While fewer than 7 members are active, joining and leaving members count too.

- A **lease** runs from the moment that a round of heartbeats was sent. It needs grants from more than 1/3 of the panel, 4 of which (all, if fewer) hold leases themselves,
  or from at least 2/3 in any state, which is how a whole network starts.
  A round goes to 6 members in rotation and to the silent ones. It is repeated with all 16 if one of the 6 refuses, or takes twice as long as the others plus a quarter of a heartbeat interval. Replies that take over a heartbeat interval extend a lease, but start none. Their senders are not silent.
- An "absent" also needs **support**: a round within the last lease duration with 5 leased grants, or more than 1/3 of a smaller panel. `voting` is false without it.
- An **eviction** needs signatures over (member, incarnation) from at least 2/3 of the panel.
  A signer holds a lease and is on that panel in its own view. It has reached more than half of its own panel, and had no heartbeat from a working disk of the member, for a whole departure timeout.
  It saves its vote before it sends it, and never grants that incarnation a lease again. A member that outlives a failed eviction raises its incarnation.
- More than 1/3 of the panel must be **witnesses** among the signers: they have had a heartbeat from the member since they entered its panel, or did not enter it in place of an evicted or revoked member.
  Unless 2/3 are witnesses, all but 3 of the panel must sign. A member that is lost together with 2/3 of its panel therefore stays in its groups until it returns or is revoked, and the nodes that try to evict it log its position.
- A revoked member may still hold a lease. One **hidden grant** is assumed for each revoked member that would be on the panel, until a heartbeat of the member to evict has shown that it knows of that revocation.
  While any revocation is so unacknowledged, another is assumed for each witness that has had no heartbeat and is not a founder that has always been active, if it can have displaced a silent or revoked member. With the hidden grants the member must still be short of a lease, unless at most 2 other members are silent or so revoked.
  Up to 200 active members, every silent one counts; above that, those on the panel.
- Each member of a panel counts and saves the subject's **missed removals**: the evictions and revocations since its last heartbeat with an equal table and equal tombstones. The revocation of a departed member is none, and is no hidden grant.
  Up to 200 active members, a silent member is **provably leaseless** if 3 of its panel find it short of a lease with the grants of all other silent active members and all those removed ones. Its eviction assumes no hidden grants.
- A node saves the panel of its last lease. If members of that panel have been evicted or have raised their incarnations, only the others can restart a lapsed lease. If they are too few for one heartbeat interval,
  the node **assumes an eviction**: it raises its incarnation, is suspect, and counts every member whose eviction it has learned of since the lapse as a former holder of its range.
- A receiver accepts signers within 3 ranks of a panel point. If the votes do not verify in its view, it collects fresh ones, and asks its own panel and the last 3 members that have reported such an eviction.
  It adopts the eviction if at least 3 of those have it, and more than have another record of the member. Otherwise 6 must have it, and its valid signers must be admitted members that outnumber the objectors, or are 11. If most are silent, its valid signers must also number 2/3 of the other silent ones. If it is a minority's, the member raises its incarnation, which supersedes it there, and also assumes the eviction if 3 of its own panel have it.
  A member without a lease assumes such an eviction once the dispute has lasted a lease duration, if it reaches more than half of its panel.

Both kinds of lease quorum intersect every eviction quorum, and a lease lasts half the silence that an eviction needs. So a cut-off minority stops voting before it is evicted,
and an even split evicts nobody. Reads continue in both cases. With half of a network unreachable, about 90% of the rest keep voting.
After the permanent loss of more than about a third of a network, the authority has to `revoke` every lost member.

If 3 members of a panel see two processes alternate with one key, both stop voting and raise an alarm until one has stopped.

No leave or eviction starts that would leave fewer than 7 active members on a ring. If concurrent leaves do, the leavers cancel and join again, each after an exchange of tables with its panel.
A collector polls the panel before it asks for signatures. A signer reserves its vote until that poll has failed, or for 10 s, so two evictions that exclude each other cannot split the votes.
Until 7 are active, an eviction or a step of a join also needs all but 2 of the panel, so that only one side of a partition can proceed.

Once per lease, a node offers its table to up to 4 evicted members that follow it on the ring. So a member finds the network again even if every peer that it knew has left.
As often, a node with a lease offers it to each bootstrap peer that is unknown, evicted or silent. So one such address ends a partition, even if both sides hold leases and all members have moved.

A node accepts a request to leave, also a repeated one, only if it has held a lease since its start, because the network may have a later record of it than its disk.
A leaver departs once it has no record left, [apart from damaged and unreadable data](../../docs/operating.md#stop-restart-leave), its blocks are free and no write is in progress. It refuses writes from then on. It exits once a member has saved its departure, or after 2 departure timeouts. With a failed disk it does not depart, and is evicted.
A copy whose bytes have been readable but wrong for a departure timeout, and that it could not prune, does not hold it back, and stays on its disk.
The same holds after an hour of read errors if the record was never saved: 5 members of its group are complete without it, and none lists it.

## Revocation

A revocation needs no quorum, because it must work after any loss. It is **pending** until the authority accepts the loss of the disk, or the member signs that it has handed over. A stolen key can neither hand over nor sign.
Comparisons treat a pending member as an evicted one. It is a **revoked holder** of a key unless it is behind 14 active members, or behind 7 that are unnotified revoked holders or founders that have always been active.
Those founders count only while they outnumber the pending members, which could otherwise have evicted them.

| Revoked holders of a key | Effect |
| --- | --- |
| 3 or more | No absent vote, and a possible-loss alarm |
| 3 or 4 that have not signed that they are notified | A write needs 6 or 7 receipts, and a newcomer as many [confirmations](#confirmation) |
| 5 or more such | Writes fail |

Members that are revoked behind a partition go on acknowledging writes until they learn of it. So every node keeps the last addresses of revoked members, and once per lease sends their revocations to up to 4 that follow it on the ring.
A revoked node then **hands over** its records: it names a member to the revoked nodes that are connected to it, takes the groups from the table of a random member, offers its keys to each member of their groups, and sends the records that the member lacks, starting with those that no member has.
It has an alarm until all 7 members have every record and no part of its disk is unreadable, and for at least a lease duration. If its start found a store file missing or truncated, or one is put back later, the alarm lasts until a restart. The receiver verifies each hash, and accepts at most 1/32 of its capacity from one revoked key. It saves that count before it stores a record, so only [its operator](../../docs/recovery.md#revoke-members) renews the allowance. A revoked node is no source, and no vote of it counts.

## Confirmation

A partition or a crash can hide a newcomer from some members, and quorums with and without it need not intersect. So after each step it sends its record to the members that it joins,
which save it durably before they reply. Members that are unconfirmed themselves do not count.

| The newcomer | Until its record is saved by |
| --- | --- |
| Gives no receipt in a cell that it has taken over, and begins no comparison that can complete it | All but 2 of the cell's group without the newcomer |
| Grants no lease and signs no eviction, once it is active | Every **affected** member: those whose panels it enters, and those that it displaces there. With at most 200 active members, a **survey** of those will do instead, and with at most 17 it is required. It may leave out 2, or up to a third: at most 4, or 5 of which one is provably leaseless. |

A member that may be affected dials a newcomer whose record has not changed for a heartbeat interval, so it can confirm even if it accepts no connections.

Each reply carries the replier's panel, so the later of two concurrent newcomers on a panel learns of the other, and waits for every member that they displace together.
After the confirmation it signs no eviction for another lease duration.

The unconfirmed state survives restarts, and `synchronized` is false while it lasts. Proofs and reads do not wait for it; on fast links, comparisons of the gained cells do for up to 400 ms.

## The argument

**An evicted member has no lease,** except on a **stale side**: at most 4 active members that each have grants from 2/3 of their panels, evicted members included.
The two quorums intersect if both sides count the same panel. A partition can change a panel on one side only, in three ways:

- *A newcomer enters it.* The newcomer neither grants nor signs until the panel's subject and the displaced member have saved its record. The subject then no longer counts the displaced member's grants,
  and that member no longer signs. So a join never changes how many of a panel are on each side.
  After a survey instead, at most 4 unaware members can hold leases. Each has at most 3 leased grants, and a panel of 9 or more needs 4.
  A member with a smaller panel knows at most 9 active ones. The first survey that it misses leaves out at most 3 of those, so it has 2 leased grants and needs 3. Only 2/3 of a panel remain, which is a stale side.
- *A member of it is evicted and replaced.* By induction the evicted member has no lease, so it signs nothing, but it may still grant.
  The 4 leased grantors of a quorum of 1/3 are still on the panel, so all but 3 cannot sign, and 2/3 of witnesses intersect the whole quorum. More than 1/3 of witnesses intersect a quorum of 2/3.
- *A member of it is revoked.* It may keep its lease, and counts as a hidden grant. It may also keep the leases of those 4, so the newcomers then count as well.

Hidden grants are waived for a provably leaseless member: its count includes every member that could grant. They are also waived if at most 2 other members are silent or revoked,
or else a member that died before its panel was replaced could never be evicted. Two leased grants give no lease, so that is a stale side too.

A stale side does not break the induction, although its members are evicted and hold leases. Every other active member has answered the survey or the collector, and a heartbeat between the two ends the stale view.
So its leased grants reach only its own members and evicted ones, and its signatures are no 2/3 of a panel.
It gives nobody support, so it has no absent vote, however many joiners it has. With joiners it can save a record. But a joiner is confirmed by 5 of the old group, so either the other side knows it, or those 5 are cut off.
In both cases that side has 5 silent or evicted holders, and cannot complete the cell.

With at most 2 revoked members in a group, the write quorums and absent quorums of both sides of a partition still intersect.
With more, the side that knows of the revocations has no absent votes, and its writes leave at most 4 members of the old group without the record.

The signers may be evicted in turn, by members that never heard of their votes. Their replacements are not on the panel that the subject has saved, so it gets a lease only after it has assumed the eviction.

**An old disk puts no node into a group.** Without a lease, a node signs only a new address, which outranks no later state, a leave, or a return, which has no reach.
The exception is an assumed eviction, after a quorum of its panel has answered and none has shown it one. Its old records of other members meet their tombstones, which never expire.
A node without a table has no lease until it has that of a peer. Members that all start from snapshots of one time, are 2/3 of their panels and reach no other member, cannot tell that from a start of the whole network.
