# K74: missing keys get 503 until a revocation

- **Found by** a tester, a model that did not write the code, at 42cce5c. **Open.**
- **Symptom.** If a member is destroyed while 4 others of its group restart, are evicted or leave, unwritten keys of that group get 503, with a possible-loss alarm, until the authority revokes it. Saved records stay readable.
- **Tests.** Each is expected to fail, and also requires that the revocation ends both. [faulty-holders.md](../decisions/faulty-holders.md) has the shares.

| The other 4 | Test | Is there a safe rule? |
| --- | --- | --- |
| Restart (84%) | `TestKnownBugRestartWithOneMemberMissing` | No: `TestRestartsAreIndistinguishableFromRollbacks`. |
| Leave (12%) | `TestKnownBugLeaversBesideADestroyedMember` | Not with today's departure record, which is the same after the loss of a disk. A signed statement of the verified ranges might give one. It was not built. |
| Are evicted and return (4%) | `TestKnownBugReturnersBesideADestroyedMember` | One was [built and undone](#returners-that-kept-running). |
| Are one more destroyed member and 3 empty disks, within about 2 s of the evictions | `TestKnownBugEmptyDisksJustAfterTwoEvictions` | Not while successors may lie. |

## The histories that a node cannot tell apart

The group is A to G, and A is silent and evicted. In the first history of each pair nothing was written, so 404 is right. In the second, A to E saved a record that F and G missed, and A is only switched off, so 404 is wrong.

| Case | First history | Second history | What the asker has in both |
| --- | --- | --- | --- |
| Restarts | B to E lose power. | B to E are restored from snapshots before the write. | The same disks and messages. |
| Leaves | B to E prune everything with proofs, and depart. | B to E are restored from such snapshots, prune what they have, and depart. | 4 departure records, and no summary of a leaver. |
| Returns | B to E are cut off and evicted, and return. | B to E are also restored from such snapshots while they are away. | 4 suspect sources with a higher incarnation. |
| Just after evictions | B is evicted too. Its and A's successors complete the cell, and C to E are emptied before F and G have compared. | The same, but the successors lie. | 2 complete members without the record, 2 entrants and 5 faulty holders. |

A leaver or returner knows itself whether it has restarted, so a further statement could separate the second and third pair. The group compares within 2 s of the start of a leave, so the second needs comparisons to fail until all 4 have left.

**Attempt for returners.** With returners trusted, the third test gets its 404. To check the argument against that, a script cut off a group, let its successors save a record, evicted those, wiped the next 7 and let the first group return.
None of the 10 seeds that completed the set-up gave a wrong 404, so the argument is not confirmed. But the script has one order in which the returners learn of the evictions, and the safety argument would need every order.
Without that proof the node cannot tell, and the 503 stays.

## After clean stops

[Clean stops](../decisions/clean-stops.md) decide the first pair if B to E got SIGTERM. The others stay open, for these reasons.

**Crashes.** The disk of a killed process is the same as a snapshot of a running one, and `TestRestoredSnapshotsDoNotHideStoppedHolders` restores such snapshots from just before a write.
A witness cannot tell them apart: to know of that write it would have to be a sixth node on the path of every acknowledgement, and a power loss of all restarts it too. A mark that heartbeats carry leaves a window, which gave wrong answers [before](../decisions/voting-rules.md).
Only state that outlives the process but is not restored with the disk would do. A journal of receipts in shared memory would decide SIGKILL without a reboot. It was not built, because it does not survive the power loss that matters.

**Returners.** A returner with an intact disk is suspect in place of successors that nobody names. A node names an evicted member for the keys that it would hold in the node's view at that moment.
So a node that learns of the successor's eviction before the returner's names only the returner. Three ways to trust the returner were examined, and each still has a wrong 404:

| Option | Gap |
| --- | --- |
| Trust it if a member with an unbroken lease saw its eviction | The smaller side of a partition can keep leases, and learn the evictions in either order. |
| Once every nearby member is a source, count all nearby evictions in its place | The unnamed successor may have lost its disk and left, or have been declared lost. Reports and checkpoints list only evictions. |
| Have the returner name every departure that it has missed | It learns of members that came and went only from tombstones, which it pulls after its catch-up. |

The second option would be sound if reports and checkpoints covered leaves and accepted losses too. That is the next thing to try.

**Leavers.** A leaver could stay until its groups have resolved it. But a real leave takes hours, and the group compares within 2 s, so the case needs every comparison to fail for that long.

**Empty disks after two evictions, and five replaced members.** The 2 survivors, or the 2 successors, send what 2 liars do. Only signatures of the lost members would differ, at about 2,200 calls per eviction.

**Full members.** A full member that knew the keys of the records that it lacks could complete a cell. It would need that set on disk and in its summaries, and a rule for dropping the keys of refused uploads and of accepted losses. That was not built.

## Independent check

A model that did not write the argument **confirmed** it for crashes, which is now a limit of the fault model. It is the cause in [50 of 55 seeds](../decisions/checkpoints-replace-history.md#why-seeds-still-need-the-authority).
Signing that a member was silent before the crash would not help: a snapshot from that time has the same signature. The other pairs stay open.

A second model **confirmed** it. In the two executions of the first pair every reachable disk and message is equal, and P3 forbids 404 in the second, because A's disk has the record.
A sixth node on the path of each acknowledgement would decide exactly 4 crashes, but not a crash of the whole network, where that node may be restored too. The limit rests on the fault model's rule that a crash cannot be told from a restore.
It does not cover a SIGKILL on a machine that keeps running, which the journal of receipts above would decide.

## Returners that kept running

**Undone.** 09c8511f added the rule 4 that this section describes. It [gave 404 for a saved record](restored-founders-hide-a-successor.md#rule-4), because its argument needs tables that have every eviction since the baseline.

**The attempt.** Rule 4 counts the faults since the asker's baseline, from its member table and from the time for which each source has lost no record. It uses no list of former holders, so a returner does not have to stand for unnamed successors.

**Safety.** The asker has every record that was saved before its baseline, or has pruned it on 6 proofs since. So a record that it lacks has had 5 holders since then, all within the search radius. Every present member there is a source.
A holder that does not list the record has pruned it, which leaves 6 later holders, or has lost it or restarted, which its answer says, or has departed, which the asker's current table shows. Fewer than 5 of those leave one holder.

| Guard | Without it |
| --- | --- |
| A source that has started or lost a record counts | Successors save a record and lose their disks, and the returners answer 404: `TestIntactReturnersHideNoRecordOfTheirSuccessors`. |
| The baseline needs support | 4 returners on a stale side would complete comparisons with each other. |
| A new snapshot ends it, and an uncovered marker prevents the rule | Retired members are in no table. |
| Only the eviction of the node's own latest record keeps its time | Any other adopted record is from a second process, which may have given receipts. |

**Cost.** The rule compares durations on two machines. It allows for rates that differ by 1/512, which is new in the fault model. With 1/16 the test failed, because its members start 0.1 s before their baseline.
A node keeps one time for each cell, and an undecided comparison scans its table. Returners that have crashed are still the limit above, and a source of an earlier release counts as restarted.

**Tests.** A later attempt must also pass `TestRestoredReturnersHideNoRecord` and `TestIntactReturnersHideNoEvictedSuccessor`.

## What the baseline did not decide

| Case | Why |
| --- | --- |
| Leavers | Only the members that stay have a baseline, and rule 1 needs 3 of those. A leaver would have to sign its verified ranges, 2 kB on 32 rings, for a case in which no comparison completes during a whole leave. |
| Empty disks after two evictions, five replaced members, 5 lost `checkpoints` files, the displaced third checkpoint, two full members | 2 members have the evidence, and send what 2 liars do. The others would need it from outside the group, or a join would have to wait for a member without a timeout. |
| An emptied group and a distant eviction | That member can have the last copy, and in the test it has. The alarm is true. |

| Seeds that needed the authority | c80ea2a7 | With rule 4, covered leaves and that day's other fixes |
| --- | --- | --- |
| 2,000 fresh ones from 400001 | 34, and 401836 failed with a lasting alarm | 40 |
| 150 aged ones from 300001 | 7 | 7 |

The difference is within the noise of about 8. Earlier counts found the limit in nine of ten such fresh seeds, and no fix here touches it.

**A displaced member.** Seed 400988 of `TestSeedsWithBatches`, in the build of `campaign.sh` near 3e86f902, kept an alarm with one destroyed and 3 crashed members. The fifth had crashed in the round before, and was displaced before its catch-up.
It compares nothing outside its range, so for 3 departure timeouts it names itself as a former holder there, although the group has resolved it. Once it is a possible holder again, the group adopts that name.
`TestKnownBugDisplacedMemberCountsAnEarlierCrash` shows it, and its control without that crash passes. Dropping the name needs 3 complete members to vouch for it, a new rule of the kind that has twice opened a false 404, so I left it.
