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
