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

No seed has violated P1, P4 or P5.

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
| A leaver's disk had a record, or the bytes of a deleted one, after its exit | A write or a rewrite was probably in progress. The node gave no receipt and is gone, so its disk is not checked. |
| A canceled leave never finished | That is the documented behaviour below 7 active members. The scenario repeats the request. |
| 3 members gone for good and no group quorum: no absent votes | That is the fix of bug 2. The scenario revokes them when the alarm asks for it. |
| A write was refused just after a full filesystem got space | A save of the member table was still using the reserve, for a few milliseconds. The scenario waits a second. |
| Every peer that a node knew left while it was cut off | It cannot find the network. The scenario restarts it with new bootstrap peers. |

Two failures were defects of the simulator: the replaying double returned a genuine proof when a challenge was retried with the same nonce,
and damage to the live copy of a record was hidden by a discarded duplicate whose tombstone was not synced yet.

Bugs 12 and 17 are narrowed, not closed. A partition that starts between a newcomer's ping and its announcement still gives the two sides different groups and panels.
In a large network the panel is a sample, so about a tenth of the newcomers on one half of an even split would pass the ping; that figure is computed, not simulated.
Evicting by the panel that the member had when it fell silent would close bug 12.

## Bug 17 again: a cut between the ping and the announcement

A scenario aimed at that window ("cut at a take-over": the newcomer and its 4 nearest members, at its first announcement) gave a false "not found" in 99 of 150 seeds with 16 founders.
The other side knows the newcomer as joining, so it can count it: a group quorum no longer completes a cell while its silent members, unsettled evictions and silent joining members
are 5 or more, with a joining member among them. The same 150 seeds then pass.

The other option was to withhold a newcomer's receipts until 5 of the old group have seen its take-over. That stops writes with 2 of the new group and the displaced member down, and was not built.
What remains is a newcomer that the other side has never heard of; `docs/protocol.md` states that limit.
