# Cut-off members miss their evictions after a restore of the others (a limit for recent backups)

- **Found by** a simulator script, in the search for [other uses of a lost eviction](restored-founders-hide-a-successor.md). c80ea2a7 has it too.
- **Symptom.** 3 of a group are cut off and evicted, and their successors save a record. One holder stays stopped with its disk intact, and all other members are restored from before the evictions. The 3 reconnect, and members vote the record absent. The same happens with 4, 5 and 7.
- **Cause, by reading.** The restored panels restart the leases of the 3, which never learn of their evictions, and so are not suspect. At most 4 of the group are faulty, and rule 2 holds without the stopped holder.
- **On real processes** it is not shown. One run with paused members in place of a partition gave 503.
- **Test.** `TestKnownBugCutOffMembersMissTheirEvictions` is expected to fail. Its 3 members reach each other, as in the second run below.

## The attempt

Each heartbeat reply had the age of its sender's process. After a lapse of a departure timeout, a member needed grants from over 1/3 of its last panel whose processes were older than the lapse. Otherwise it assumed an eviction, and so was suspect.

| Test | Without it | With it |
| --- | --- | --- |
| `TestKnownBugCutOffMembersMissTheirEvictions` | An absent vote | None |
| `TestOutageBesideThreeRunningMembersNeedsNoRevocation` | 404 for an unwritten key | 503 after 30 minutes, with 0 of 5 absent votes |

It was not adopted, because it breaks P2 and P3 in a run without any restore or partition.

## With backups from the time of the partition, no rule keeps the promises in both runs

The group of a key is A to G, and H is the next member. Both runs are equal until time T, and use the same random draws after time U, a few departure timeouts later.

| | First run | Second run |
| --- | --- | --- |
| At T | All members but A, B and C are backed up. A, B and C are cut off, and reach each other. | All members but A, B and C lose power. H is destroyed. |
| Until U | The others evict A, B and C, and save the record on a group with H. | Nobody writes the record. |
| At U | H stays stopped. The others reboot from the backups, and the partition ends. | The others but H boot. |
| A read through A, 30 minutes later | P3 forbids 404: the disk of H has the record. | P2 requires 404: only D to G have had a fault. The exception of P3 needs 5 of the group. |

- A, B and C have the same state at T, and until U get messages only from each other. A partition can drop or refuse connections as a host without power does.
- Each of the others starts at U with its durable state of T. A backup of a running disk is what a power loss leaves, and the reboot empties `/dev/shm`. The wall clocks show the same gap.
- H sends nothing after U, and nothing that it sent before is on a running member.

So every running node has the same state at U and the same messages from then on, whatever the protocol is, and the read gets one answer. Whatever is written between T and U, about the record or the evictions, is on H or rolled back.

With *k* members cut off, the second run has 7 - *k* faulty ones in the group. So the limit begins at 3. With 2 or fewer, 5 are suspect, and rule 3 waits for H if it is nearby.

### Independent check: a limit only for recent backups

A model that did not write the argument checked it, by reading unless a run is named. The two runs are indistinguishable, and P2 and P3 require different answers. That holds for backups from the time of the partition or later, as in the expected-to-fail test.

**Gap.** The row covers backups of any age, and a simulator run with backups from 20 departure timeouts before the partition gives the same absent vote.
A, B and C have run throughout, and have heard their panels since such a backup. A power loss undoes no fsynced write, so they can tell it from that restore.

**The fix that this leaves.** Each member saves a counter once in a departure timeout, and then sends it in its heartbeat replies. After a lapse, a member assumes an eviction unless over 1/3 of its last panel return at least the counters that it had seen.
That is the prototype with a counter in place of the uptime, and the outage of `TestOutageBesideThreeRunningMembersNeedsNoRevocation` lowers no counter. It costs a field and a periodic fsync.
It resembles the [progress mark](../decisions/progress-mark.md), which was removed because it leaves a window. Here too, backups from within one period before the partition, or later, remain.

So only that window is a limit. With an older backup, such as a nightly one, it was an open bug.

## Fixed for older backups: the saved counter

- **Fix.** Each member increments a saved counter once in each scaled hour that it runs, and sends the durable value in its heartbeat replies.
  A member of the last panel whose counter has decreased counts as replaced (`lease.Round.AddReply`). Unless over 1/3 of that panel remain, or 2/3 while nobody has a lease, a member with a lapsed lease assumes an eviction, and is suspect.
- **Argument.** The rule only withholds a lease until an assumed eviction, so it adds no vote. A crash lowers no counter. A liar gains nothing that a false incarnation did not give it.
- **Tests.** `TestCutOffMembersNoticeOlderBackups`, `TestRolledBackGrantorsRestartNoLease`, and a second case of `TestOutageBesideThreeRunningMembersNeedsNoRevocation`. Each has a mutation.
- **First form.** With an increment in each departure timeout, the save was often a further blocked call in `TestRequestsBehindBlockedReadsAreBoundedAndAnsweredBusy`. An hour takes a sixth of the saves, and leaves a longer window.
- **Seeds.** 400 fresh seeds pass, with 5 revocations after an alarm against 4 before. Of 500 with 200 old departures, 499 pass, with 14 against 19. The hourly save changes their random draws.
  With the save and without the rule, the last 400 have the same numbers of alarms and failed requests, and the same failure: seed 2381 keeps `possible_loss` after 2 losses beside full members and a partition. It also fails without the veto and the count of lost tables.
- **Cost.** One optional field in the heartbeat reply and in the saved state, and one save in each hour. Members of aa26e3ce send no counter, and count as intact.
- **A new stall.** The check missed that the second run above can have the same older backups: the others lose power, H is destroyed, and the others are restored. P2 requires 404 there, because only 4 of the group have had a fault.
  So no rule keeps both promises with backups of any age. The counter chooses 503 with `possible_loss` in that run, until H is revoked, over a false 404 in the first. `TestKnownBugRestoresBesideThreeRunningMembers` is expected to fail.
- **What remains.** Backups from after the last increment that the 3 have seen, which is up to an hour before the partition, or longer if the others restart more often than that.

## Two stalls that the counter has caused

A model that did not write the counter found both on real processes, at 23a98cf3. 702b80dc has neither. It also showed there that the counter ends the false 404.

| Trigger | Result | Cause |
| --- | --- | --- |
| A network outage ends the leases of 9 members. Meanwhile 1 is destroyed, and 2 are emptied or restored. | 16 of 16 unwritten keys keep 503, with `possible_loss`, in 5 of 5 runs with 8 to 17 members. | After one decreased counter, a node needs 2/3 of its panel unchanged while nobody has a lease. |
| 10 of 14 members roll back to aa26e3ce, and start upgraded after an outage in which another is destroyed. | The same for one key, in 2 of 2 runs | aa26e3ce drops the counter, and the others remember its old value. |

**Open.** The tester's patch requires only over 1/3 of the panel with unchanged counters, as a separate condition in `excludesEviction`, and lets a grant without a counter replace the remembered one. Both scripts then pass, and the 404 stays fixed in its script.
It was not adopted: it relaxes a safety rule, no seeds have run on it, and by reading the 404 returns if over 1/3 of a panel is cut off together. The counter stays, because a stall with an alarm is less bad than that 404.

`TestKnownBugTwoReplacedDisksInALapseImplyAnEviction` and `TestKnownBugRollbackAndUpgradeLookLikeARestore` show the rule's decisions. Neither symptom remains with the patch.
