# Simulator

## Problem

Process tests explore a few fault schedules a minute, cannot replay them, and cannot see what was synced at the instant of a receipt or a deletion.
The promises depend on exactly those instants.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Running blocking code deterministically | Rewrite the protocol as state machines; `testing/synctest`; coroutines | `iter.Pull` coroutines, reused between tasks. A sleep and wake costs 277 ns. `synctest` has a fake clock but no seeded order, and was not tried. |
| Ending a crashed node's tasks | Leak them; unwind them with a panic | Unwind, because a leaked task keeps its node in memory. Deferred calls run, but every disk operation waits first and so panics again. |
| Seeing deletions | A hook in the store; read the disk | After each fsync under `store/` or `prune-log/`, parse the synced content. That is 5% of the run time and needs no hook in the product. |
| Proof age | The logged times; observed times | From the challenge on the network to the fsync of the intent. That is a lower bound of the age at the decision, and wall clocks do not affect it. |
| Signatures | Ed25519; a hash | Ed25519 was expected to dominate, but is 26% of a flat profile. `go test` keeps it. Only the campaign script swaps in a hash, by an overlay, so no build tag can weaken a shipped binary. |
| Mutations | Switches in the product; `-overlay` | Overlays. Each names the check that must catch it. |

Cost per seed, on a shared machine whose load was several times its core count: 0.27 CPU-seconds at first, 0.50 with the heavy churn scenarios,
and 0.18 after favouring small networks and light churn, with the hash in place of Ed25519. No fault was dropped.

Random faults alone were weak. The first 2,500 seeds found only bug 1. Bugs 2 to 7 appeared within minutes once scenarios were written against the quorum arithmetic in the code,
above all "two members miss a write, two lose it, three are silent" and "replace every member".

The exclusion rule needed its own scenario too. The commit also checks that the group is unchanged, so the rule matters only if a view changes and changes back within one proof lifetime.
A member that flaps between active and leaving, with slow log fsyncs, produces that. The check tests the rule itself, because one such event still leaves 6 copies.

## Bugs found

Seeds change with the code and the scenarios, so the table names the scenario.

| | Scenario and symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1 | Reading an empty record with the cache disabled never returned | Size 0 passed the limit of a negative capacity, and eviction then looped on an empty cache | Count the entry's overhead in the limit |
| 2 | **P3.** A whole group cut off from 19 others: "not found" | Its members were evicted one by one. With at most 2 still silent, the new group completed from its neighbours | Recent evictions count as uncovered members. No absent votes until they return or are revoked |
| 3 | One member forged evictions in heartbeat replies: no node ever voted again | A node adopted its own eviction unverified. Once all were joining there was no panel, hence no lease | An eviction that does not verify needs 3 reporters |
| 4 | Every member left at once: the same deadlock | All leaves were canceled into joining | Below 7 active members, panels include joining and leaving members |
| 5 | **P7.** A newcomer voted a saved record absent | "4 established members" were 2 that had missed the write and 2 with rolled-back disks. The rule assumed that the node itself is one of the seven | 5 established members, counting the node |
| 6 | **P7.** The same after 3 holders were evicted and 2 wiped | The fix of bug 2 counted empty disks only while they were catching up, and evicted members only while no join had displaced them from the group | Assume 2 unrecognized losses, and count evictions among the 14 nearest |
| 7 | Views never agreed, with a storm of table exchanges | Some members accepted an eviction. For the others the panel had changed, and they refused fresh votes to keep 7 members active | 3 reporters suffice with a lease too |
| 8 | 5 of 7 members never regained their leases | A cold start needed more than 2/3 of a panel of 6 | At least 2/3, which still intersects every eviction quorum |
| 9 | A network of 7 with one silent member never finished its catch-up | Members that crashed before they saved their established range counted as empty disks, and the silent one could not be evicted | Ignore that count after 1.5 departure timeouts |
| 10 | A deleted record's block stayed allocated after a power loss | Recovery allowed one block per segment for the extent map, and took a lost hole for it | No allowance for up to 3 holes |
| 11 | A lasting possible-loss alarm after graceful leaves | A node that missed a departure had the leaver evicted, which counted as unsettled | An eviction of a member known to have left is settled |
| 12 | **P3.** Split brain: the smaller side kept its leases after its eviction, and answered "not found" for new records | A newcomer on the larger side entered only that side's panels: 5 of 14 granted the lease while 10 of 15 evicted | A node becomes active only if 2/3 of its panel answer a ping |
| 13 | **P7.** An absent vote on a saved record | A source was wiped between its summary and its key list, and its empty list counted as covered | A member of the group must show as many records as it summarized |
| 14 | No lease after 5 of 12 left and the rest lost power | No disk had the departures yet, so the leavers counted as silent panel members | Peers save their table before they answer a leaver's last message |
| 15 | One member that claims to have signed an eviction stopped a join for good | Each claim made the node raise its incarnation, which restarts a join. A first fix, one raise per lease duration, helped only shorter joins | A joining node that gets its lease ignores the claim |
| 16 | Malformed gossip split the views for good, and pruning stopped | An absent reach re-encoded as an empty list kept its signature and its digest, but made an active member eligible for no key | Active members ignore the field |
| 17 | **P3.** "Not found" for a record that a minority wrote in its last leased seconds | A newcomer took keys over on that side only and gave the fifth receipt. The other side had 3 complete members of the old group, none with the record, and completed from them after the evictions | The ping of bug 12 also precedes each step of a take-over |

No seed has violated P1 or P4. Bug 23, below, is the only violation of P5.

## Campaigns

| Commit | Seeds | Result |
| --- | --- | --- |
| Four earlier commits | About 70,000 in all, each stopped for a fix | Bugs 5 to 14 |
| 9862062 | 1 to 100,000 | 9 failed: bug 15 (3 seeds), bug 16 (2), bug 17 (1), and 3 cases of the next section (isolated nodes twice, a refused write once). Each passes at that commit with the fixes applied, although a fix also changes the schedule. 10 "not found" answers were outside the threat model. |
| ecb288b, with all fixes | 13,000 from 100,001 on | None failed |

The 100,000 seeds took 26 minutes and 4.9 CPU-hours in 16 low-priority processes. They checked 3.1 million acknowledged writes, 5.0 million reads,
23 million proofs and 4.7 million deletions in 39 days of virtual time. `go test ./internal/sim` takes 53 s on 2 cores of the same busy machine.

## Failures that were not fixed in the product

| Failure | Decision |
| --- | --- |
| "Not found" when a member lied in its summary, 2 others had missed the write, a further disk was wiped and all 3 holders were down (2 of 25,700 seeds) | Outside the threat model, which counts a liar among the 2 that may lack a record. The check counts this case and does not fail. Requiring 4 of the 6 other members for a catch-up would close it, except when the holders are evicted, and would slow every take-over. Not built. |
| Joins missed the 30 s that 30 scaled minutes are at a one-minute hour | One lost request costs an unscaled timeout of 20 or 30 s. The deadline has a floor of 2 minutes, so it is exact only for hours of 4 minutes or more. |
| A leaver's disk had a record, or the bytes of a deleted one, after its exit | The disk was at first exempted from the check. That hid bugs 25 to 27, and the check is back. |
| A canceled leave never finished | That is the documented behaviour below 7 active members. The scenario repeats the request. |
| 3 members gone for good and no group quorum: no absent votes | That is the fix of bug 2. The scenario revokes them when the alarm asks for it. |
| A write was refused just after a full filesystem got space | A save of the member table was still using the reserve, for a few milliseconds. The scenario waits a second. |
| Every peer that a node knew left while it was cut off | At first the scenario restarted it with new bootstrap peers. Bug 28 fixes this for a member that the network knows. A newcomer whose bootstrap peers were all gone before its first contact still needs its operator: 5 of 100,000 seeds. |

Two failures were defects of the simulator: the replaying double returned a genuine proof when a challenge was retried with the same nonce,
and damage to the live copy of a record was hidden by a discarded duplicate whose tombstone was not synced yet.

The first fixes of bugs 12 and 17 narrowed them, and did not close them. A partition that starts between a newcomer's ping and its announcement still gives the two sides different groups and panels.
In a large network the panel is a sample, so about a tenth of the newcomers on one half of an even split would pass the ping; that figure is computed, not simulated.
Evicting by the panel that the member had when it fell silent would close bug 12.

## Bug 17 again: a cut between the ping and the announcement

A scenario aimed at that window ("cut at a take-over": the newcomer and its 4 nearest members, at its first announcement) gave a false "not found" in 99 of 150 seeds with 16 founders.
The other side knows the newcomer as joining, so it can count it: a group quorum no longer completes a cell while its silent members, unsettled evictions and silent joining members
are 5 or more, with a joining member among them. The same 150 seeds then pass.

The other option was to withhold a newcomer's receipts until 5 of the old group have seen its take-over. That stops writes with 2 of the new group and the displaced member down, and was not built.
That left a newcomer that the other side has never heard of. The next section builds that other option after all.

## From 48 failures to none

With the cut at a take-over among the random faults, the final check (`promise-checks.md`) failed. Each row has the fixes of the rows above it.

| Code | Seeds | Failed | Change, or what failed |
| --- | --- | --- | --- |
| d29c460 | 100,800 | 48 | 35 `not-found`, 3 `catch-up`, 10 `convergence` |
| First fix | 100,800 | 14 | Members active for less than a departure timeout do not carry the lease third; the split guard needs 4 uncovered holders |
| Second fix | 100,800 | 10 | No receipt until at most 2 of the old group are unaware. Left: 4 `not-found`, 2 `catch-up`, 2 `convergence`, 1 `log-valid`, 1 `availability` |
| d79dadd | 75,000 | 5 | Recent members are also left out of the panel's size. Left: bug 20 (4 seeds) and bug 29 |
| A draft of confirmation, and the check of leavers' disks | 30,000 | 8 | 7 deadlocks of the new rule; bug 26 |
| With bugs 24, 26 and 29 fixed | 45,000 | 3 | Bug 27 |
| 409fc8c | 48,000 | 1 | Bug 31 |
| ece19f9 | 102,000 | 1 | Bug 32 |
| c5da43d | 102,000 | 0 | Bug 32 was still there, so a clean campaign does not show that no bug is left |
| e477156 | 100,000, from 4,000,001 | 0 | The first fix of bug 32, which then failed the soak |
| 29630c2 | 100,000, from 6,000,001 | 0 | Also 0 of 16,000 with forced faults |
| **d58e1ea with the change of a8252d0** | **100,000, from 7,000,001** | **0** | The second fix of bug 32 |

The campaign of e477156 took 12 minutes on 32 cores. It checked 3.1 million acknowledged writes, 5.3 million successful reads, 24 million proofs and 5.2 million deletions in 44 days of virtual time.
The stated exemptions applied to 9 "not found" answers with a liar, 27 revocations after an alarm, and 5 newcomers without a bootstrap peer.

### Confirmation in place of timers

Bugs 12 and 17 and all three fixes above have one cause: a newcomer counts in a quorum before the old members know it.

| Option | Verdict |
| --- | --- |
| Leave out members that became active within a departure timeout | Covers only a newcomer on the minority side. With 12 founders, 5 cut off and a newcomer on the other side, 8 of 12 evict while 4 of 11 grant a lease. No campaign showed this; a unit test does. |
| The same timer for eviction votes | Not built. The minority keeps its leases for as long as the partition lasts, so any timer ends too early. |
| Evict by the panel that the member had when it fell silent | Not built. Once that panel has left, nobody can evict the member. |
| The newcomer abstains until the old members have saved its record | Chosen, for receipts, lease grants and eviction votes alike. It replaces the timer and the unsaved take-over check. |

The cost is one round of messages per step of a join, and one fsync of the table on each member asked. Only the newcomer's receipts wait for it. Its effect on write latency was not measured separately.

The draft required 2/3 of the panel's confirmed members. After a replacement of every member, the only confirmed ones were lost, nobody was confirmed and so nobody could evict them.
"All but 2" is therefore enough too.

### Bugs

| | Scenario and symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 18 | **P3.** A cut at a take-over, with joins: evicted members kept their leases | Different panels on the two sides | Confirmation of an activation | `TestOneSidedActivationEvictsNoLeaseHolder` |
| 19 | **P7.** An absent vote after joins and a restart of the whole network | No table on disk had the joins, so the displaced members counted as established | Confirmation needs a saved table | `TestConfirmedTakeOverSurvivesPowerLoss` |
| 20 | **P7.** A paused newcomer voted with no catch-up | With an empty range its catch-up ended at once, and it then took over what it had copied before the pause | After a lapse it stays catching up until it is active | `TestJoinerCatchesUpAfterLapsedLease` |
| 21 | A write failed after convergence | Probably a take-over check that waited 5 s for a dropped message, which the status did not show | `synchronized` includes confirmation | `TestUnconfirmedNewcomerIsNotSynchronized` |
| 22 | Two networks of 7 that had evicted each other, for good | Every member left at once, so panels included newcomers that only one side knew, and both sides had 2/3 | Below 7 active members, all but 2 of the panel | `TestShortPanelDoesNotSplitTheNetwork` |
| 23 | **P5.** A log file had a successor but no seal | One read error at the start made the node skip an intact file | The log fails until the next start | `TestReadErrorAtStartKeepsTheChainValid` |
| 24 | **P6.** 8 KiB stayed unreclaimed | Small holes waited for a compaction that a later write made unnecessary | An idle rewriter wakes the reclaimer | `TestSmallHolesArePunchedWhenCompactionBecomesUnnecessary` |
| 25 | **P6.** A leaver exited with a record | A write admitted before the leave finished after the store was found empty | The leaver closes its store between writes | `TestStoreClosesOnlyBetweenPuts` |
| 26 | **P6.** The same after an I/O error | The failed store's index lacked records that were on its disk | No departure with a failed disk | `TestLeaverWithFailedDiskDoesNotDepart` |
| 27 | **P6.** A leaver's deleted segment came back | A power loss after the exit undid the unlink | Sync the directory first | `TestLeaverFreesItsSpaceDurably` |
| 28 | An evicted member never found the network | Every peer that it knew had left, and nobody contacted it | Its predecessor on the ring offers it the table | `TestEvictedMemberIsFoundByMembersThatItDoesNotKnow` |
| 29 | An unacknowledged record was on 6 members at the deadline | From the log: its only holder returned to the group by an eviction, and the others compared a period later | Compare when a neighbour leaves | `TestNeighborsCompareTheirRangesAfterALeave` |
| 30 | Joins missed the deadline with 600 records and steps of 1,000 bytes | Around a record larger than a step, most pieces were empty | No more pieces than records. In that setting, 2 and then 0 of 48 seeds failed. | `TestJoinCopiesARecordLargerThanAStepInFewPieces` |
| 31 | **P7.** An absent vote with 3 holders down and 2 rolled back | 9 joining members filled the 14 nearest positions, so one holder was never asked | Only active members count towards the 14 | `TestNewcomersDoNotHideNearbyMembers` |
| 32 | **P7.** The same with 12 newcomers that became active | A take-over was allowed under the possible-loss alarm, and moved the holders out of the 14 | Each node remembers the members that its alarm was about. See below. | `TestNewcomersDoNotHideAbsentHolders`: 5 of 8 seeds failed before, and those 5 pass |

The first fix of bug 32 forbade the take-over of such a cell. It has the simpler argument and passed 200,000 seeds, but failed the soak, which revokes nobody: members that returned
near 3 unsettled evictions stayed joining for good. The simulator hid this, because it revokes on the alarm. The second fix kept its list in memory only. The independent check then scripted a restart of all running nodes after 14 joins, and got "not found" for a saved record.
Since c0512f4 the list is in the member table file, and is durable before the take-over. That script fails 36 of 60 seeds when the saved list is ignored, and none with it.

The tests of bugs 18 to 22, 26 to 30 and 32 were also run with their fix removed, and failed.

Forcing faults into every round (`-sim.fault`) was weaker evidence than expected. Six mixes aimed at the last 10 failures gave 1 failure in 19,800 seeds on the old code, and one mix was not run on it.
On the new code they gave 2 in 22,700, which found bug 30 and a gap in the fix of bug 27. Scripted tests reproduce these bugs far more often.

## A campaign with failing devices

With the node of commit f47ad83, the 6,400 seeds from 50,000,001 failed no check under `campaign.sh`. They drew every fault except read errors, took 6 minutes on 8 cores of a virtual machine, and cover
194,520 acknowledged writes, 310,234 deletions and 488 rounds with more than 2 losses. 156 seeds needed a revocation, 68 had a forged receipt in a quorum, 12 converged late and 1 had an absent vote after a forged claim.

## Scenarios and exemptions at 38d6836

- **Tasks.** One runs until it blocks, and the next is drawn at random. Each process has its own clock origin.
- **Network.** Each message has its own delay, and can be lost or cut off in one direction.
- **Disk.** Every operation takes time and is a crash point. A power loss keeps a random part of what is unsynced. On a failed device, whatever the kernel can do from memory still succeeds. An open file outlives its name.

A disk holds what a restart would find: synced files that still have their names, and nothing while its device has failed. They use the store's and the log's own read-only parsers, and their own quorum constants. Random seeds shrink the parts of [large records](../../docs/timing.md#requests).

A run has 8 to 20 members at even or clustered positions, and an `hour` of 1 to 4 minutes. One in a hundred has 26 founders, so that a whole group can be evicted, and as many a real hour.
Clients write, read and check through random nodes during one or two rounds of up to five overlapping faults. After each round the network must converge, and every record is read back. `-v` lists all faults:

- **Churn:** adjacent joins and leaves, replacement of every member, permanent loss.
- **Process:** kills and power losses at chosen steps, crash loops, pauses, changed addresses, stepped wall clocks.
- **Disk:** empty, restored, full, hung or dead disks; damaged, unlinked, truncated or replaced files; I/O errors.
- **Network:** partitions, also during joins and take-overs; one-way and pairwise cuts; loss, delay and dropped gossip.
- **Admitted peers:** false receipts, proofs, bytes, denials and evictions; slow, busy, malformed and flapping members.
- **Membership**, only with `-sim.fault` and in `TestMembershipFaults`: an old, empty or damaged member table with a new address, a return after turnover and years on the wall clocks, and a revocation during a partition, with joins.

Each case in which a check tolerates a false assertion is counted. `TestSeeds` fails if more seeds use one than its ceiling in `exemption.go` allows: the rate below, plus 4 standard deviations.
The ceilings do not apply with `-sim.fault`. A **forged claim** is a receipt, absent vote, summary or key list that a test double has made up. It excuses only the keys that it covers, until the network has converged without a liar.

| Check | Tolerates | Reason | Ceiling, of all seeds |
| --- | --- | --- | --- |
| `write-quorum` | A receipt among the 5 that was forged for that key during that write | A liar can pass any test, and then discard the record. | 2% |
| `catch-up` | An absent vote after a forged claim | The liar is a third member without the record. | 0.1% |
| `not-found` | The same, if fewer than 5 honest members hold the record and faults affected all of them | The same | 0.02% |
| `logged-first` | One discard of a record of which a fault has destroyed a second synced copy. The same process must write its tombstone, before the next convergence; after the loss of a file, within 2 fsyncs of the tombstones. | A file can be lost just after its last check. | 0.02% |
| `convergence` | A key that the node lists as damaged, if its record was never saved and no disk has it intact | Nobody can supply it, and P4 forbids its deletion. | 0.02% |
| `convergence` | Up to 2 minutes, where 30 scaled minutes are less | Request timeouts do not scale. | 0.1% |
| `convergence` | A new bootstrap peer for a newcomer from which no chain of records and addresses leads to a voting member | Only its operator can supply one. | 0.02% |
| `convergence` | A revocation of the members that are gone for good, after a possible-loss alarm, if they are 3 or more, or 5 with those that have restarted or been evicted. Since [K106](../bugs/k106-exemptions-name-their-holders.md), each alarmed cell must also have 5 faulty holders. | The alarm asks the operator for it. | 3.7% |
| `convergence` | That some of those 5 departed in an earlier round | An open bug: `TestKnownBugOneOutdatedListRevivesResolvedLeavers` | 0.2% |
| `convergence` | In that case also an accepted loss of the old departures of an aged network, if an alarm names them | The same | 4.5% |

A seed takes about 0.3 CPU seconds on one ring and [2.5 on 32](simulator-speed.md).
`campaign.sh run` prints each failure at once, then the totals of faults, checks and exemptions, the count passed and the failed seeds. `LOG=FILE` keeps the whole output.
An unchanged `sum of trace hashes` shows that a change of the code leaves those seeds as they were.

## Reasons for the exemptions at 7316e22

| Check | Case | Reason |
| --- | --- | --- |
| `write-quorum`, `catch-up`, `not-found` | A member forged a claim about that key. | A liar can pass any test, and then discard the record. |
| `logged-first` | A node discards a duplicate whose other copy a fault has destroyed. | A file can be lost just after its last check. |
| `convergence` | A record that was never saved has only damaged copies. | Nobody can supply it, and P4 forbids its deletion. |
| `convergence` | It takes up to 2 minutes, where 30 scaled minutes are less. | Request timeouts do not scale. |
| `convergence` | A newcomer needs a new bootstrap peer, or lost members need a revocation. | Only an operator can supply those. |

## Assertions of the checks at 7316e22

| Check | Assertion |
| --- | --- |
| `write-quorum` (P1) | At an acknowledgement, 5 disks have a synced, intact copy. Copies lost during the write count. |
| `durable-receipt` (P1), `possession` (P4) | So does every member that sends a receipt or a proof. |
| `availability` (P2) | While faults affect at most 2 members, reads of saved records through the others succeed. Without faults, so do writes. |
| `wrong-bytes`, `not-found` (P3) | Reads return the written bytes, and never "not found" after an acknowledgement. |
| `proof-quorum`, `proof-age`, `exclusion` (P4) | Each deletion had genuine proofs from 6 of the logged group, was logged within the proof lifetime, and its pruner gave no receipt or proof meanwhile. |
| `no-accusation` (P5) | During and after the faults, the network logs contradict no deletion, and name only members that have lost a part of their prune log or have reported a false head. |
| `copy-count` (P4) | After a deletion, 6 disks have a copy. Copies destroyed after the challenge count. |
| `logged-first`, `log-valid` (P5) | Each removal has its own synced log entry. Every synced log parses, and three per run are verified. |
| `convergence` (P6) | Within 30 scaled minutes of the last fault, each record is on exactly its 7 members, leavers are empty, and the others vote and have no damaged copy. No file has a whole deleted record of 8 KiB or more. |
| `catch-up` (P7) | After a start or a lapsed lease, a node has summaries from 3 peers before it votes, and never votes absent on a record saved earlier. |
| `start`, `panic` | A node starts on any disk without I/O errors. No task panics or spins. |
