# Fault tests on real processes

The problem: show that P1 to P7 hold, with a checker that cannot share the product's mistakes. `fenwick-check` was written from
the promises, the CLI and the docs, without reading the node's code. Unless stated, the runs below were on one shared 32-core machine with a load
average of 60 to 300 from other work, so the times are upper bounds and not benchmarks.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| How to see a copy on a disk | The node's counters; `/v1/local/keys`; `store list`; searching the files | Every record starts with a marker and its index, so the checker finds it in any file format. The search confirms `store list`, measures freed blocks and aims the corruption. `/v1/local/keys` shows what a running node claims, for P5 and P7. |
| One rule for P1, P4 and P5 on disks | Count copies at the end; follow each copy | Repair hides a lost copy within seconds, so a final count shows little. Each receipt, proof and listing is instead a claim that must hold at every later kill of that node, unless its log has the deletion. |
| What the close group was at a past time | Trust the member tables; keep a model of membership | Neither. A node is a *certain* member once it has voted for `departure_timeout`, and *possible* from its start. Group checks use only certain members, and excuses count all possible ones, so doubt never makes a violation. |
| Stopping a pruner in mid-commit | A hook in the product; random kills; watching its files | inotify on the log, then SIGSTOP, then parse the log to see that the intent has no outcome. It missed 1 of 2 times in one run, so a scripted fault now tries up to 4 joins. |
| Power loss, hung disks and ENOSPC | tmpfs; FUSE; ext4 on a loop device | One loop device gives all of them: `EXT4_IOC_SHUTDOWN` without a flush, `FIFREEZE`, and a ballast file. |

Wall-clock steps are not tested here: Go reads the clock through the vDSO, and time namespaces do not shift `CLOCK_REALTIME`.

**The checks can fail.** Unit tests alter a correct history in one way each and expect exactly one verdict to fail. On real processes,
`power-loss` was run once with `fsync` and `fdatasync` turned into no-ops by a seccomp filter (b0746b2): 3,496 violations of P1,
1,511 of P4 and 3,427 of P5, against none without the filter.

## Bugs in the product

1. **"Not found" for saved records after a whole group was evicted (P3).** `partitions` at c1e9515 cut off 7 adjacent nodes of 24 for
   20 s. From 3 s after their eviction until the heal, 36 reads got 404. A random run on 110 nodes hit it too, with 10 adjacent nodes
   killed (48 reads). The last reconciliation rule counted only the remaining members, so the successors were "complete" with no source
   from the old group. Fixed in 34008d2: they vote no absence while evicted neighbours may hold the only copies. `lost-group` was
   added to attack the fix with restarts, wipes and newcomers, and found no wrong answer.
2. **"Not found" after 5 of a group return with old snapshots (P3).** `rollback-majority` at e1169b0: 14 reads got 404 while the other
   2 members were paused. A rolled-back node does not know that it has lost anything. The same scenario with empty disks passes.
   cecb981 makes a catch-up tolerate 2 such disks. By e762fc8 a node detects a snapshot older than its last start, and P3 holds in the scenario.
3. **A request sent just before a heal failed 25 s later**, although its group had been reachable for 24 s. This breaks no promise.
   It was at first mistaken for slow reclamation, because the checker waits for the last write before it looks at the disks.
   A retry was added by e762fc8, where `leave-to-newcomers` still took 6 s for the last write and 23 s to converge.
4. **The last partial block of a segment was not freed (P6).** Found in the review of the block check below, not by a run.
5. **A destroyed founder stayed `active` in newcomers' tables (P6, P7).** First soak run. 17 minutes after its destruction, and after a
   restart of the whole network, 10 of 105 nodes still had the record of the network file. Two newcomers next to it never became
   active, and 11 nodes kept surplus because every prover had "a different member table". The likely cause is that the eviction's votes no
   longer verified after churn. cecb981, made meanwhile, adopts an eviction that 3 peers report. `stale-founder` and an 80-node variant
   did **not** reproduce the bug on the old commit, so they are no evidence of a fix.
6. **A node stored a write after it had left (P6).** First soak run. An entry node with an old view sent it a record 0.7 s after
   its departure, just before it exited. It gave no receipt, and kept one surplus copy for good. A departed node now refuses records, and a leaver closes its store first (bug 25 of `simulator.md`).
7. **Pruning stops while an fsync takes about as long as `proof_lifetime` (P6).** `damaged-disks` at 84f9086 ran while other work saturated the
   disk: the median write went from 6 ms to 3 s, a rejoin took 20 s, and audits took 1.9 s of their 2 s. 7 nodes had surplus at the
   deadline. The limit is 1 minute on a real network; it is now a stated condition of P6. The run was not repeated.
8. **An eviction took 94 s with a `departure_timeout` of 20 s.** Second soak run, during the same saturation of the disk. Two overdue
   evictions completed together at 14:30:06; a signer saves its vote first, which may be the cause. The checker assumes an eviction within 60 s, so it
   counted the successor into the group and reported P7 when that node voted without the range. The check was not
   changed, and the run counts as failed. It did not recur in the soaks on machines of their own. Nothing was changed to speed up an eviction on an overloaded machine.

## Mistakes in the checker

| Mistake | Evidence | Replacement |
| --- | --- | --- |
| P6 required that no pruned byte remain in any file. | 14 of 19 scenarios failed at c1e9515 with a few records left per node. Those inspected shared all their blocks with live records, and P6 promises blocks, not erasure. | No block may hold only surplus, and the allocation bound went from 256 bytes per record plus 1 MiB to 128 bytes plus 256 KiB plus the store's documented 1/32. Reviewed against the store's design, apart from the checker. It does not see a record whose head is punched out, except through the bound. |
| P2 counted only the current group. | 220 false violations in `lost-group`: 7 newcomers were up while every holder was down. | A read is also excused while 5 of the group that saved it are down. The promise's wording would excuse it at 3. |
| One more status request after convergence decided "never votes". | `adjacent-churn` failed on it, 8 s before the deadline, just after the same node had voted. | A member fails only if it does not vote at the deadline. Samples now record the reason. |
| `full-quota` did not fill its nodes. | 6 of 9,904 writes failed at 32 MiB. | 16 MiB (3,605 refusals), and an incident if no write gets 507. |
| A volume stayed shut down after it was mounted again. | Seed 11 at b0746b2: EIO on a node's directory. Probably another mount namespace kept the filesystem alive. | A copy of the image is mounted. |
| `fill-disk` gave up when 48 blocks were free after one allocation. | An incident in the first soak run. | Up to 10 attempts. |
| The allocation bound was applied again at a kill before the deadline. | `rollback-majority` at e762fc8: one store had twice its size 2 s after the last fault, and a newly sorted file. | Before the deadline, the scan that precedes the kill decides. Reviewed in `changed-tests.md`. |
| Any vanished copy needed an outcome in the log. | None; the format changed so that an outcome is no longer synced before the removal. | An intent with 6 proofs is enough, but only after a disk fault. |

## Runs

The seed is 1 unless stated. A scenario that is not named passed.

| Commit | Run | Result |
| --- | --- | --- |
| 54f4f05 | `short` | Passed |
| c1e9515 | 19 scenarios | Bug 1 in `partitions`; the first and third checker mistakes |
| ac6773a | 15 scenarios, with the new P6 check | Passed |
| 70f6eef | `short`, `full-quota`, `frozen-pruner` | Passed |
| An unpublished commit before 34008d2 | 4 minutes of random faults on 110 nodes, seed 2 | Bug 1 |
| 62a235a | `partitions`; `record` and `verify` on a 10-node devnet with kills and joins | Passed |
| e1169b0 | `lost-group`, `rollback-majority`, `leave-to-newcomers` | Bug 2; the second checker mistake |
| b0746b2 | `go test ./test/faults` on 2 cores | Passed in 46 s |
| b0746b2 | 2 minutes of random faults, one a second, on 14 to 30 nodes, seeds 11 to 16 | Seed 11 ended on the volume mistake |
| 201ca4d | `power-loss`, `rollback-majority` | Bug 2 |
| 84f9086 | All 23 scenarios | Bug 2; bug 7 in `damaged-disks` |
| 76278a9 | `stale-founder`, `full-disk`, `rollback-majority` | Bug 2 |
| e1169b0 | **Soak**, seed 1: 30 minutes, 110 founders and 49 newcomers | P1 to P5 held over 45,448 acknowledged writes, 324,939 reads and 483,952 deletions. P6 and P7 violated: bugs 5 and 6. |
| 84f9086 | **Soak**, seed 2: 30 minutes, 110 founders and 54 newcomers | P1 to P6 held over 44,708 acknowledged writes, 313,712 reads and 519,506 deletions; converged 23 s after the last fault. 69 violations of P7: bug 8. |
| e762fc8 | `short`, `stale-founder`, `leave-to-newcomers`, `rollback-majority` | No wrong answer; the allocation mistake in `rollback-majority` |

These ran on 8-core machines with no other work:

| Commit | Run | Result |
| --- | --- | --- |
| d79dadd | **Soak**, seed 1 | P1 to P7 held over 45,512 acknowledged writes, 316,198 reads and 471,901 deletions on 159 nodes; converged 2.4 s after the last fault. 9 writes failed although at most 2 of their group were down, which breaks no promise. |
| b4ab024 | **Soak**, seed 2 | P1 to P7 held over 44,738 acknowledged writes, 312,381 reads and 503,815 deletions on 164 nodes; converged after 14 s. 5 such writes failed. |
| e477156 | All 24 scenarios | Passed |
| e477156 | **Soak**, seed 1 | **Failed**: P1 to P5 held; 20 violations of P6, 11 of P7 and 29 incidents. 6 adjacent members were evicted and returned near earlier evictions, and the first fix of bug 32 (`simulator.md`) kept them from becoming active. a8252d0 replaces that fix; the soak was not run again with it. |

That run also showed that a possible-loss alarm can last for good in a network that never revokes its destroyed members, because a node settles evictions only while its range is complete.
Reads of unwritten keys there are "unavailable". That is not fixed.

## Catching a pruner on 32 rings

The commit of a tiny audit often ended before the checker had seen the write to the log and sent SIGSTOP: in one run of all scenarios, 3 faults caught no pruner.
After a miss, the checker now makes that node the owner of an inotify descriptor whose signal is SIGSTOP, so the kernel stops it at its next write to the log.
Two runs each of `crash-in-commit` and `frozen-pruner`, all at once on 8 cores, then caught 16 of 16.
