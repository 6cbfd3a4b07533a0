# Open: members can vote in an outdated view

**Found by** the model that fixed [K4](k4-emptied-founders-start-a-network.md) and [K5](k5-old-table-revives-members.md), as the remainder of each. 42cce5c has both.

## Snapshots of one time

Members that are 2/3 of their old panels are all restored from snapshots of one time, and reach no other member. They take leases, complete their cells and answer 404 for later records, until any other member reaches them.

**No fix exists.** Let those members have been the whole network at time T. In one history they lose power at T and start later. In the other the network grows, they are restored to T, and start at the same later time behind a partition.
Their disks, clocks and messages are equal in both. The first must end in votes and 404 without an operator, so the second does.

| Option | Why it fails |
| --- | --- |
| Refuse a table that is old by the wall clock | Both histories have the same gap. |
| Compare inode numbers or change times | A block-level snapshot keeps them, and a copied directory changes them. See [progress-mark.md](../decisions/progress-mark.md). |
| Wait for a probe before the first lease | The partition drops it. Without a partition, the probes of evicted members already end the state within a lease duration. |
| Ask the authority at each start of the whole network | It may be offline, and every power loss would need it. |

`TestKnownBugSnapshotsOfOneTimeVoteInTheirView` is expected to fail. An operator avoids the case by deleting `membership/` from a restored directory, which makes its table lost.

**Independent check: confirmed.** A model that did not write the argument tried these, with any interface open to change.

| Attempt | Why it fails |
| --- | --- |
| Signed epochs, checkpoints or generations | The later ones are on the other side. The earlier ones are valid in both histories. |
| Keys that evolve with each change of the table | The snapshot restores the old key, and only the other side knows that it is old. |
| A mark of a clean stop | A power loss leaves none, and a snapshot of a stopped node has it. |
| Growth only after a date that the table announces | A power loss can outlast that date, and every long outage would need the authority. |
| A hardware counter, or an outside witness | Each is state that the fault neither restores nor cuts off. Volunteers' machines need not have it, so that is another fault model. |

It is a limit as long as a network must restart from a power loss without its authority.

## Departures that were forgotten before the upgrade

Earlier releases dropped tombstones after 30 days. A table from before then has those members as active, and spreads them. They give no votes, so they cost availability until they are evicted, or revoked if they are over a third.

**No safe fix was found.** No node has any record of the departure, and the member's own record is validly signed. The same record from the same sender is what a node gets about a newcomer that it has missed.

| Option | Why it fails |
| --- | --- |
| Ignore an active member that the receiver's panel does not know | A newcomer is confirmed by its groups and the affected members only. Others would stay in a view without it, and the sender's table would differ for good. |
| Discard a table of an earlier release that is over 30 days old | A quiet network does not rewrite its tables, and one that was off for a month has none newer. Every table could be discarded at the upgrade, and nobody would get a lease. |
| Accept such a member only once it answers | A silent newcomer may hold receipts. Leaving it out of its groups permits a wrong 404, which is worse. |

`TestKnownBugOldTableRevivesAForgottenMember` is expected to fail. Departures after the upgrade are never forgotten.

The authority's signature supplies what the nodes lack: after one [`network recover`](../decisions/network-recovery.md), no older record is accepted (`TestOldTableRevivesNobodyAfterARecovery`).
Two [membership snapshots](../decisions/retirement.md) do the same while the network runs (`TestOldTableRevivesNobodyAfterTwoSnapshots`).

**Why no rule on the nodes fixes it.** Let member M have a record that only the table of node N has. In one history M departed, and every other node forgot that. In the other M joined beside N, gave receipts, and every other node that knew it has since been restored from before its join.
Disks, clocks and messages are equal in both, because the earlier releases kept no trace of a dropped tombstone. Ignoring M in the second hides its records behind a 404, so M must count in the first. It is then evicted as any silent member is.

### A prototype that ignores them

A node with a lease and a current table dropped each pulled or relayed record of an active member that it had never heard of.

| Test | Today | Prototype |
| --- | --- | --- |
| `TestKnownBugOldTableRevivesAForgottenMember` | Revived | Not revived |
| `TestUnknownSilentMembersHideNoRecord`: 7 restored founders hear from one member of 7 stopped holders | 503 | 404 for the saved record |

In both tests, members with leases and current tables get validly signed records of silent members that none of them knows, from one member that has just started. Both gaps can be 30 days long.

That also rules out the weaker forms. With 1 or 2 revived members in a group, writes and reads go on, but they use up its tolerance until their evictions. With 3 or more, their places in the group are what keeps the other members from 5 absent votes in the second test.
So any rule that frees those places without keeping their members as former holders gives that 404.

### Independent check: holds for absent votes

A model that did not write the argument checked it, by reading unless a run is named. No node can tell a forgotten member from a silent holder that restored tables lack, so it must withhold absent votes for both. A rule that applies only to records of the earlier releases fails too: the holders and the backups can be from those releases.

**Gap.** Two sentences, since corrected, claimed more than that.

- "Any rule that frees those places sooner than an eviction gives that 404." An eviction frees them too, and gives no 404, because the evicted members remain former holders. A rule that did both earlier would let writes resume, and still give 503 for missing keys.
  What forbids it is another run: the unknown members hold leases behind a partition. A poll of their own panels might exclude that. It gains at most the time until their eviction, or until the revocation if they are over a third.
- "With 1 or 2 revived members, no promise is at stake." They use up the group's tolerance. Beside 2 of them, one stopped member makes writes fail and unwritten keys get 503 until the evictions.

Neither leaves a fix for the row itself: the members must count for absent votes.
