# An independent check of checkpoints, revocation, recovery and store format 4

A model that wrote none of the code read the safety rules that changed after 92fa767, and tested builds from bb9b054 to 7eec5d1. It had 3 busy cores and ext4 in memory, and mostly `hour` = 30s.

## Finds

Each came from reading where two features meet, and was shown on 8 to 27 processes. Each script was repeated after its fix. The random runs found nothing.

| Steps | Result | Now |
| --- | --- | --- |
| A recovery, then a plain revocation of the silent members | 404 for 13 of 64 saved records | 503 |
| 5 of 13 hand over, then a recovery | Exit status 0, nobody listed, and 503 for 32 of 32 uploads | Refused, and lists the 5 |
| `revoke --admitted-by`, then a recovery on empty disks | A void certificate became active | It stays out |
| A recovery with a silent registrar and stopped invitees | Exit status 0, and 404 for 64 of 64 records once the registrar was declared lost | Refused, by its author's run. With an emptied registrar the 404 remains: [open](../bugs/recovery-from-an-old-ledger.md). |
| Silent members start after a true `--assume-stopped` | Two generations without a partition, and lasting 404s | They merge; [a window is open](../bugs/earlier-generation-restarts.md). |
| A plain revocation of 5 members that had left | `possible_loss`, and 503 for 21 of 32 unwritten keys | The first fix caused the next row. |
| The same for one that has rejoined, through a cut-off gateway | Its loss was accepted without a message | Refused, and names `--accept-loss` |

**[Explained later](../bugs/uploads-fail-after-a-recovery.md).** After a recovery of 7 of 9 members on 32 rings with `hour` = 10m, all voted only 19 s after the command had returned. In similar runs a third to half of the uploads got 503 meanwhile. One node's stacks at 4 s showed no running comparison.

## Without a find

| Test | Size |
| --- | --- |
| Random operator actions on 13 processes, on 1, 4 or 32 rings | 13 runs of 2 minutes, with 318 actions, 11,089 acknowledged writes and 78,685 successful reads. 10,984 reads got no reply within 1 s, and were not judged. |
| `fenwick-check` at 5caa18e: `conflicting-views`, `adjacent-churn`, `frozen-pruner`, `crash-in-commit`, `dead-devices`, `power-loss`, `full-disk` | 45,602 acknowledged writes, 81,489 reads and 195,545 deletions. The first three ran again at 7eec5d1, after the change to the prover's second check. |
| Simulator | 600 new seeds, 500 with recoveries, and 12 with 210 founders |
| Directories of a6acd1e, killed during joins: as written, copied without holes, and at a full quota | 36 directories, each start killed 14 times at growing delays. No key was lost, and every log was valid. |
| Hard links, `chmod` and a copy of every store, each followed by a leave | 2,500 records and 8,500 deletions |
| 5 records of 300 kB overwritten below the page cache on all 7 provers | All were readable after the leave and a remount. |
| Hand-over of 6 invitees; a registrar revoked as stolen; 2 of 7 revocations pending with the last copies; newcomers with revocations in their network file; 3 invalid feature levels | Once each |

The actions were kills, returns, pauses, partitions, leaves, revocations, recoveries, and stores of 5 or more members that were emptied, rolled back, overwritten by a live backup, or partly removed.
A 404 was wrong if any member's disk still listed the key, which held for none of 542. With `HasListedKeys` always true, 1 of 2 runs reported wrong ones, so the check can fail but is not sensitive.

**Wrong guess.** A checkpoint covers a pending revocation for ever, although the revoked side can save more records. But that side needs 5 members, and the others complete no comparison while those are all faulty.

The argument of [K14](../bugs/k14-torn-tail-hides-loss.md) holds only for one fsync per receipt, so its row is no limit of the fault model.

## Not examined

- Dishonest members, beyond the simulator's faults. Sampled comparisons and shared reads were read, and ran in these tests, but no test forced their interleavings.
- Notaries, disputed evictions, the index of distant holders, and real processes above 200 members.
- Changes to audits and leases after 7eec5d1; a second feature level; a power loss during an upgrade; filesystems other than ext4.

# A second check: clean stops, retirement and batches

Another model that wrote none of the code read the rules that changed after ad09146, and tested builds from 6e49002d to 99842dda on 8 to 19 processes. The machine was overloaded, and `hour` was mostly 20s or 30s.

## Finds

| Steps | Result | Now |
| --- | --- | --- |
| 9 members stop cleanly, are copied with `cp -a`, and save records. 8 are restored while the ninth is stopped. | 404 for 64 of 64 saved records | 503. Disk snapshots remain [a limit](clean-stops.md#what-gets-weaker). |
| 5 of 16 members leave, two snapshots retire them, and a plain `revoke` names them. | Exit status 0, 503 for 4 of 32 uploads and 13 of 32 unwritten keys. The check for finished leaves needed their tombstones. | Refused once the network has a snapshot, and names `--accept-loss` |
| All stores of 11 members on 32 rings are emptied after two snapshots. | An alarm names at most 32 of its own node's ranges, so following the alarms took 6 runs of `network accept-loss`. | Unchanged |

## Without a find

| Test | Result |
| --- | --- |
| The last copies are on a retired member. Then 5 forced snapshots, a clean restart, 2 crashes of all, and newcomers replace every member. | 503 throughout. That member could not return, because it knew no remaining one, which is documented. |
| Crashes of all just after a second snapshot, after joins, after returns and after a recovery | 404 for unwritten keys, and no alarm |
| Retired members return with their disks, without tables, or restored; members are restored from before 3 snapshots. | All became active. With 5 neighbours that lost their tables, and so their checkpoints, some unwritten keys kept 503 even after every retired member had returned. |
| Directories of a6acd1e and 42cce5c with evictions and a leave: upgrade, 2 snapshots, crash, returns | No 503, and valid logs |
| An accepted loss, 2 further snapshots, a crash, and the return of the retired holder | Its 57 records had 7 copies again. |
| `/v1/batch` and `/v1/confirm` with repeated keys, `/v1/receipts` and `/v1/check`, with 3 of 8 members killed | No acknowledgement with under 5 copies on running members |
| `import --parent` after a change that keeps size and time; `export` over altered files and a damaged partial file | The right CID; a refusal or the right bytes |
| Random clean stops, kills, restores, emptied stores, joins, leaves, partitions and snapshots under batched writes | 8 runs of 2 to 3 minutes, with 26,052 acknowledged writes and 63,805 successful reads. None of 105 replies of 404 had a copy on any disk. 6,506 reads got no reply within 1 s, and were not judged. |

The last row is not sensitive: no read under load got 503, so it rarely left a last copy on a stopped member. Two of its runs had spare copies and deferred repairs, and failed a final check for exactly 7 copies, which those settings need not meet. With a check for at least 7, a one-minute run with spare copies passed, as did one with `always_relay_misses`. Deferred repairs were not run again.

Grouped challenges, shared reads, the commit rule, relayed misses, revoked holders, disputes and reservations of exits were read without a find. No test forced their interleavings.

## The argument of K74

[It](../bugs/k74-undecided-cells.md) holds for crashes. The snapshot of a running member and its later write belong to one process, so no witness of processes separates them, and a disk snapshot restores every file stamp.
Trusting a crash would give a wrong 404 after 4 restores, where a clean stop also takes 2/3 of their panels. For leavers and returners the entry shows only that today's messages do not suffice.

## Not examined

- Power losses and full disks on real processes, so the fewer syncs of the table and the catalog were only read. Two processes with one key.
- Registrars' snapshots, old tombstone archives, upload allowances, the flow controller, and real processes above 200 members.

# A third check: witnesses, inherited checkpoints and tagged receipts

A model that wrote none of the code read these rules at e2bf0a88. Only the first had a suspected counterexample, and so a script.

| Rule | Verdict |
| --- | --- |
| No witnesses while at most 2 are silent or revoked | **A wrong 404**, [now fixed](../bugs/lost-members-stay-active.md#the-survey-gave-a-wrong-404). It still admits evictions that a6acd1e refused: up to 2 evicted members may keep leases, and give receipts and proofs, but no absent vote. |
| Only missed evictions on the panel cost a witness | No find. The count omits an evicted member that a newcomer outranks, as the rank of a witness does at a6acd1e, and the newcomer's confirmation covers that. After a restart or 254 evictions all count. |
| A pulled tombstone is no former holder | No find. At a6acd1e a node with a history named it. Rule 3 takes nearby evictions from the tables, and no checkpoint covers one before another complete comparison. |
| An incomplete member inherits what 3 claims cover | No find. One of 3 claimants is honest, all their records are stored first, and a loss or an exit since the comparison began prevents it. |
| Tagged receipts | No find, and P1 still needs 5 members. A forwarder that replaces `Verifier` gets tags that the entry node rejects. The X25519 result passes through HKDF with its own domain, and keys of small order are refused. The joint use of one key for Ed25519 and X25519 was not proved here. |

**Not examined.** Members that confirm a survey and then receive heartbeats but no table; real processes; dishonest members in scripts.

# A fourth check: directed faults for the rules that were only read

A model that wrote none of the code attacked these at aa26e3ce, on networks of 7 to 30 founders, mostly with one ring, on 2 busy cores. All verdicts are model-labelled.

| Rule | Attack | Result | Control |
| --- | --- | --- | --- |
| Boot markers | 9 members stop cleanly, are copied, and save 32 records. 8 return to the earlier state while the ninth is stopped. | 503 after a rename, and after disk snapshots with a stop, a kill, two stops, a first start, a reboot, emptied disks or a full `/dev/shm`. **404** after [a run that leaves the marker](clean-stops.md#a-witness-inherits-only-within-one-boot): a wider case of a known limit. | Those 404s |
| Pulled tombstones, inherited checkpoints | A newcomer is evicted and covered, returns, gets the last copies and is evicted again. The others are restored or emptied. 7 or 8 newcomers replace the group, amid power losses and leaves. | No 404 in 12 runs. Nothing shows in which of them a checkpoint was inherited. | With checkpoints that ignore the incarnation, 2 of 2 runs give 404. |
| Missed evictions on a panel | Up to half of 12 to 30 members are cut off in stages, while members join, leave and restart on both sides. | No evicted member votes and no 404 in 10 runs, of which 7 had evictions | See the simulator below. |
| Tagged receipts, the last-resort read | Forwarded writes with 2 or 3 of the group paused. Then 3 to 7 of it lose power or disks, and start, in some rounds behind a cut. | 7 rounds: no acknowledgement with 3 paused, 6,619 right reads, 65 without a reply in 3 s, and no other result. A dishonest forwarder was only read. | None |
| `founders_signature` | 68 edits of one founder's fields, with and without the signature | All are refused, without a panic. | The unedited file starts. |

## The timeout of `evicted_founder_skips_join.py`

8 of its 13 members stay together. Each has 7 grants of 12, which keep a lease but are short of the 2/3 that restart one. So once 4 of them lapse at the same time, all 8 lose their leases, and evict nobody until the partition heals.
That is the documented rule for a loss of over a third. The original run kept no log, so this is its likely cause and not a proved one; its machine had load averages of up to 3,900.

| Pause after the cut, with a lease of 10 s | Runs | Until all have evicted the others |
| --- | --- | --- |
| None | 30 | 26 to 33 s |
| All 8 for 3, 5 or 8 s | 3 | 32 to 39 s |
| 1 for 9 s | 1 | 51 s |
| All 8 for 9.5 or 11 s, or 4 for 11 s | 3 | Not within 90 s; all 8 report `no_lease` |

## The rules that changed after aa26e3ce

| Rule | Verdict |
| --- | --- |
| No waiver of witnesses (fd388924) | It only refuses evictions. |
| Confirmations count across retries (e5852c94) | No find. Several rounds equal one slow round, and no step of the argument bounds a round's duration. |
| A history without a store generation resolves nothing (43ebbc17) | 503 for 10 of 10 hidden records from each of the three releases, also after a clean restart and a power loss. **An upgrade through a6acd1e still gives 404**: that release already does, and its history is then believed. |
| Leases while all disks are slow (392271c4) | No find in 4 runs in which all 15 disks hung for 45 s, and 2 to 5 stayed hung: no receipt or vote of a hung member, and evictions behind a cut came in time. **Cost:** without a cut, 2 disks that stayed hung were evicted only 288 s after the others had recovered, at a departure timeout of 10 s. |
| A copy without support fails (1fbd27be) | It only fails a comparison. |
| A repeated partial round of heartbeats, slower relays, the pause of pruning, the end of a congestion, the priority of a relay request | Read. They change when messages are sent, and no quorum. |
| A notary records arrivals between checkpoints (83bab2e6) | No find. 6 newcomers joined and left 6 times each, in 6 runs on 1 to 32 rings, 3 of them with paused or cut-off notaries. Both verifiers found no unverified or contradicted deletion; f9a6f465 left 6,399 unverified in its one run. In 4 runs the 40 MB nodes refused leavers' logs, with the documented alarm. |
| A copy proof reports a changed group (e39163f1) | Read. It only withholds a proof from `check`. |
| The splits of `membership.Service` and `replication.Service` | The operators, numbers and locks of each function were compared before and after. The differences that were followed up are moved code. |

A simulator script cut off 7 to 13 of 20 to 33 founders, with panels chosen to keep leases there. Up to 16 newcomers reached those members one at a time, and pings crossed the cut in most seeds.
With the first two rules, 399 of 400 seeds left no evicted member with a lease. The other had one, without support, after a survey with 4 silent members: the documented stale side. With a confirmation on any 11 replies, 8 of 40 seeds failed.
The check then allowed a stale side: it failed only for an evicted member with support, or a fifth with a lease. 600 of 600 seeds passed at 16a68b7b, and 100 of 100 at f871de79.
That confirmation failed 9 of 40, and counting 2 missed evictions too few failed 19 of 100.

After the splits, 9 of 10 runs with the last copies on an absent member passed, as did 3 with a revoked side. In the other my script removed all 7 stores of one group, so its 16 replies of 404 were right.

**Not examined.** Dishonest members, real processes above 200 members, and a member that is restored from a snapshot after it has confirmed a newcomer.

# A fifth check: congestion after a partition, and groups of three

A model that wrote none of the code read 3b2d237e and d03ccb28, and tested d03ccb28 on real processes, with e39163f1 as the control. All verdicts are model-labelled.

## A group of three is measured on one answer (d03ccb28)

**A regression, [fixed in 2b0c7bc5](../bugs/joiners-cannot-measure-a-short-group.md): such a group also counted as measured without any answer, at size 0.** 5 of 8 founders start to leave and are paused, so 3 are active. A newcomer with 12 MB for a share of 40 MB gets the `small_capacity` alarm. After one fault, the leavers resume.

| Fault | Runs in which the newcomer became active: d03ccb28 | e39163f1 | With the fix |
| --- | --- | --- | --- |
| The 3 members are killed for 14 s | 2 of 2 | 0 of 1 | 0 of 2 |
| The newcomer is cut off for 35 s | 1 of 1 | 0 of 1 | 0 of 2 |
| 2 of the 3 are paused from its start | 0 of 1 | | |

It was then full, with 50 records. All 200 records stayed readable, and 50 of 50 writes succeeded.
The fix keeps the exception for groups of under 3, and needs one answer from a group of 3. In one of its runs, the newcomer had no alarm yet at the kill.

**`TestJoinersMeasureAGroupOfThree` is sound.** It has the script of the known-bug test, and must converge without the revocation, which is stricter. With the earlier condition it fails, with 6 joiners. It has no small newcomer, and so missed the regression. `TestSilentGroupOfThreeAdmitsNoSmallNewcomer` has one, and fails with the condition of d03ccb28.

## A request from before the end of a silence is no congestion (3b2d237e)

No find. The rule only omits samples, and changes no quorum. Late replies and the age of unanswered calls still start the shedding.
One gateway of 12 nodes got up to 40 requests a second. Each figure is from one run, on shared cores.

| Fault | 429 and 503: d03ccb28 | e39163f1 |
| --- | --- | --- |
| Its peers pause for 3 s at a time, staggered, for 24 s | 209 and 0 of 925 | 263 and 0 of 935 |
| They pause together for 5.5 s at a time | 3 and 18 of 935 | 18 and 19 of 939 |
| It pauses for 5.5 s at a time, and they for 3 s | None of 899 | None of 901 |
| All run at idle priority on one core, beside 6 busy loops, for 30 s | 239 and 8 of 1,042 | 0 and 37 of 1,100 |

On both builds, no node logged an eviction, no request failed in the 10 s after a fault, and every saved record was read back. Neither build delayed a request by 2 s after a partition of 10 s, so these runs do not show the commit's gain.

**Not examined.** A queue on a slow link, an overload of a large network, and a false size in a group of 3.
