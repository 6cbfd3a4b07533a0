# An independent check of the rewritten safety rules

The disk checks, voting rules, leases, placement, store layout, large transfers, repair and audits were all rewritten after edc7aa7, and each was tested by its author.
This check by a model that wrote none of them read the code against P1 to P7, tested each suspicion, and reviewed every change to an existing test.

## Findings

| Promise | Finding | Test result before the fix | Fix |
| --- | --- | --- | --- |
| P3 | A holder that lost its disk and then left counted as having handed everything over. | 404 with 4 intact, stopped holders. 4 of 4 variants failed, and the control without a leave passed. | e891c4d |
| P2 | After a wrong hash, each holder alone had a third of the remaining time. Only a successful read made the damaged holder verify its copy. | One altered copy failed a read of 4 MiB at 500 kB/s per holder, with all 7 up. It passed at 700 kB/s. | dad9c0c |
| | Any member could store any amount of bytes on any other as a prune log. | 512 KiB of zeros were accepted for a position that no member has. | 5f671cf |
| | A part of one byte allocated 4 MiB, and 64 of them filled the upload table. | A refused upload was expected. It succeeded, after 1.2 s. | e0a9bb0, in part: writes without a body can still hold the table. |
| P3 | Nobody remembers an evicted last holder if its whole successor group is destroyed and revoked. | 404 in 1 of 80 seeds of random leaves, joins, wipes, restarts and revocations around one stopped holder | Later: [forgotten-evictions.md](forgotten-evictions.md) |
| P6 | Pruned records in the sources of a running sort were not reported as unreclaimed. | By reading | 8b2f7fc |
| P6, P7 | On 32 rings, a network that is short of CPU stops voting and does not recover. | See the runs below. | Open |

Reading found no way to a premature deletion, a false receipt or proof, or a lost record. The random scenarios of the simulator had missed the first finding,
which needs a loss, a leave and 4 stopped holders at one key.

## New scenarios

The judge had no rule against a vote from a failed disk, and the scenarios wrote one large record in 1,000. Two of the five new scenarios were also run on edc7aa7, to see that they can fail.

| Scenario | On edc7aa7 |
| --- | --- |
| `dead-devices` | 3,244 violations of P4. It has no uploads, because the first failed write would reveal the device to any build. |
| `lost-files` | 24 violations of P1 |

The two new fault kinds are drawn at random too, so `mixed` and the soak have other schedules for the same seeds; the old schedule of `mixed` passed at 5cea164.

The unchanged record counts at full size would need over 10 GB for some scenarios. So `-full-size` writes a ninth of the records, which is 5 times the bytes, and keeps the faults, timing and read rate.

## Runs

One run each, on 8 cores, with 5 scenarios at a time (the first row: 6, and the new ones 2 at a time).

| Records | Rings | Commit | Passed | Time |
| --- | --- | --- | --- | --- |
| Small | 1 | 5cea164; the new scenarios shortly after it | 30 of 30 | About 7 min, and 6 for the new ones |
| Full-size | 32 | 1b2016d | 28 of 28 | 9 min |
| Small | 32 | 2e6c5ec | 26 of 28 | 15 min |
| Full-size | 1 | 86860a6 | 28 of 30, and 30 with the corrected judge | 9 min |

The simulator passed 2,400 seeds at 2e6c5ec, and 720 runs of random faults among deferred cells at 86860a6.

**The collapse on 32 rings.** With about 140 processes on the 8 cores, no node of `stale-founder` voted from its 20 joins and 24 leaves until the end, 4.5 minutes later, although the faults had ended and all nodes had restarted.
Its 62 nodes acquired 1,265 leases and assumed 185 evictions, and one read of `wipe-majority` beside it timed out. P1, P3, P4 and P5 held.
The same five scenarios collapsed again at 31b5a11, which has the [window of rings](ring-catch-up.md). Alone on 8 cores, `stale-founder` passed at 012b0e9.
The untested explanation is that each lapse restarts a catch-up and may raise an incarnation, which rebuilds every view.

**Two errors of the judge.** Both were confirmed in the kept histories, and have cases in `TestJudge` on each side of the new boundary.

- `lost-files` failed P2 with 4 reads of a record whose 5 other copies the fault had destroyed while 2 holders were stopped. Status 503 is right there. Such a read is now unjudged,
  but only if all 7 are down or may have lost the copy, and no known holder is up.
- `short` failed the allocation bound of P6 on a corrupted large record in the node's range, which the scan did not count because it finds only intact copies. Its size now counts. Corrupted surplus still fails.

## Changes to existing tests

| Test | Change | Verdict |
| --- | --- | --- |
| `TestJudge` and the judge | Fewer excuses; unjudged facts are counted | Stricter. An unknown node in an external history is no longer an outsider, because its rings are unknown. |
| P7 in the checker | A deferred range is unjudged | Accepted: only with `repair_delay_bytes`, and the final disks must still be complete. |
| Simulator: "not found" after a forged claim | Limited to the forged keys, but also covered a record with no honest holder | Looser in that case. Restored. |
| Simulator: revocation after an alarm | Also with one lost member and 5 that restarted | Looser, and needed by the new rule for absent votes. The ceiling rose from 0.1% to 3.7% with that rule; 59 of 2,400 seeds use it. Each is a case that now needs an operator. |
| Simulator: late convergence | Counted from the revocation | Accepted: the timeout that fails a run is unchanged, and lateness was not counted before. 4 of 2,400 seeds. A seed with a revocation is checked for P6 only by that timeout. |
| Simulator: ceilings | New | Stricter, but on 300 seeds they detect only a rise of about 3 times or more. |
| Simulator: seeds | Half of them have 2 or 4 rings | Accepted. None has 32 without `-sim.rings`. |
| `requireDeletion` | Also sees a deletion that a fetch has undone | Stricter where no deletion is expected. |
| `TestGuardCommit`, `TestGuardRefusesOverlappingAudit` | Replaced by `TestSelectDeletions` and two tests of the guard | As strict. A cancellation reaches every audit, so an overlap is no matter of safety. All 9 earlier mutations remain. |
| `TestFinishedDiskReplacementsLeaveNoLossAlarm`; the alarm check after the loss of half a network | No longer forbid an alarm if a destroyed member and the restarted ones are 5 of a group | The tests were wrong under the new rule. `TestDestroyedMemberNeedsARevocationOnlyAfterFourRestarts` fixes the boundary. |
| Two tests of progress marks | Deleted with the marks | Every restart is now suspect, and the snapshot scripts have 4 more cases. |
| `TestUnchangedStoresAreNotComparedAgain` | Deleted with its message | A bound on idle traffic with no direct replacement. |
| `TestFirstLeaseDoesNotWaitForTheLastDial` | Link delay scaled with the dial interval, jitter dropped | Jitter restored. |
| Store model | Allows for read errors, which it now injects; no longer skips two space checks | Stricter. |
| `TestBulkBatchesAreSortedOnceAndFreedByRange`, `TestLargeRecordsAreFreedWithoutCopying` | Twice the writes; a shorter wait | Looser: the price of sorting records of every size. |
| `TestHandOffBatchesAreSequential` | 4 MB per seek in the mean of 6 samples, after one sample failed | Looser. The target is missed just before a merge. |
| `TestSmallStoreKeepsItsWriteBudget`, `TestFreedSpaceReturnsToFilesystem` | Another workload; no sorting | Looser. The earlier workloads are back. |
| `TestCatchUpOnManyRingsTakesFewRoundTrips` | Default tuning, after it failed with parts of 48 bytes | Accepted: the limits are the same, and it measured the parts. |
| `TestFullStoreMigratesAcrossPowerLosses` | Larger segments | Accepted. With the old size only the assertion on sorted bytes fails, and its records there stand for 4 MiB each, which need no sorting. |
| `TestRestoreStaysInsideOutputDirectoryAndReplacesNothing` | `../name` is restored inside the output directory, with a note | As strict: nothing is written outside or replaced, and a collision is an error. |
| Archive and manifest tests | Hidden files are included, links are errors, backslashes are separators | They follow intended changes, which the changelog lists. |
| `TestAccessPolicy` | A leave with the upload token gets 401 | Stricter. `TestLeaveNeedsAdminToken` has the accepted case. |
| Benchmarks | A missing latency voids a run; with several rings, `reclaim` times surplus that 2 paused nodes block separately | Stricter; accepted. The allowance for allocated bytes is unchanged. |

One weakness remains: `kill-pruner` only logs a miss. In `crash-in-commit` on 32 rings, 1 of 3 missed in each of two runs.

## The repeated check at 8a09f1b

Another model, which had written neither the code nor the check above, repeated it after the last change to the daemon. Each machine had 8 cores and ran 5 scenarios at a time.

| Run | Passed | Failed |
| --- | --- | --- |
| 1 ring, small records | 30 of 30 | |
| 1 ring, full-size | 30 of 30 | |
| 32 rings, small | 25 of 28 | `stale-founder`, and beside it `mixed` and `restart-all` |
| 32 rings, full-size | 23 of 28 | The same, `lose-founders` and `deferred-repair` |
| The five scenarios that collapsed before | 2 of 5 | `stale-founder`, `mixed` and `short` |
| The soak, on 32 rings and on 1, with a machine each | 2 of 2 | |
| Reproductions of the first release's faults; `fenwick demo` | 10 scripts, 7 Go tests and the demo | |
| [Power losses](power-loss.md#migration-and-32-rings) | 5 of 5 | |
| Random churn around one stopped holder, at 50647e4 | 80 of 80 seeds | One failed before 010b5a0. |

**The collapse remains, and needs no other load.** I expected the failed scenarios to pass with a machine each. `mixed`, `restart-all` and `lose-founders` did, in both sizes, and `stale-founder` in its one full-size run.
With small records it did not converge in 5 of 10 runs, against 3 of 8 at c100874 and 1 of 9 at 012b0e9. So the defect is older than the last changes; the runs are too few, and on different machines, to show whether they made it likelier.

In a profile of 9 nodes, 40 s after the restart of a collapsed network of 36, answers to comparisons took 55% of the CPU time: 19% for lists of former holders, 15% for nearby evictions and 14% for the encoding.
The likely cause is that those lists shrink only when a comparison completes, and are saved, so a restart does not end the overload.

The 11 failed histories of the table were judged again with every violation listed. All but at most 2 failed reads had no reply. Each P7 violation was a member that did not vote or had not finished a repair; none was a vote before a catch-up.

**`check` called an unsaved record `ok`.** A reproduction that takes 5 provers for "saved" got a 404 behind a partition, in 3 of 3 variants. `put` already used the `saved` field, but `check` counted provers,
as the first release's manual advised. e14f71d fixes that and adds the upgrade step. The reproduction in the table uses `saved`.

**One failure is unexplained.** At 54a1e2e, on a host with a load average of several hundred, 93 of 1,000 concurrent reads of 4 MiB got neither 200 nor 429. Their statuses were not recorded.
Five runs that would have recorded them had none, two of those on one core.

| Test | Change | Verdict |
| --- | --- | --- |
| P2 in the judge | A read is unjudged if all 7 are down or may have lost the copy | Accepted. It would also excuse 7 losses that are far apart, but a lost record still fails on the final disks. Only `lost-group` had unjudged reads, at most 269 against 11,054 judged ones. |
| P6 in the judge | A corrupted copy in the node's range counts as held | Accepted: the allowance is that record's size. |
| `findOutsider` | Skips unknown nodes | Accepted: only in external histories, where it no longer detects an invented node. |
| `TestEveryCombinationOfFates` | Two exemptions removed | Stricter |
| Store model | 100 ms before the final scrub | As strict: the assertions are unchanged. |
| `TestSaturatedUplinksCarryFewDuplicates` | 2.8 uploads/s for over 15 s, in place of 53 uploads | Looser on the count, which is 50 and 55. Accepted: the rates are 2.96 and 3.04 of a possible 3.27. |
| Capacity model | Tests of pacing deleted with the pacing | Accepted. The tolerance for a return's transferred bytes rose from 0.0001% to 0.1%. |
| `bench churn` | The clock does not wait for deferred repairs | Accepted: they are no surplus, and the final verification waits for them. |
| `.ci/run` | Of the simulator, only `TestSeeds` runs under the race detector | Looser. Accepted: the scripts still run without it, and the simulator runs one task at a time. |

Reading the daemon's changes since 31b5a11 found no risk to P1, P3, P4 or P5. `FindChangedKeys`, on which the former holders now depend, covered all 233,804 sampled keys whose group differed in 3,000 random pairs of views.

The faults that wait for a pruner often miss: on 32 rings, one of the two in `frozen-pruner` in each size, and several in every `mixed`.

The soaks settled 13 s and 11 s after their last faults, of an allowed 60. Of 46,787 writes each, 9 and 6 failed although at most 2 of the group were down, which no promise forbids.
