# The final check

[The first pass](final-check-first-pass.md) has the method. [The check as a user](final-check-user.md) and [that of the promises](promise-check.md) are apart.
The daemon was frozen at f9a6f465. The check then found faults, whose fixes changed it six more times, so **not every part ran on the last daemon, 2b0c7bc5**. Each row names its commit.
Everything here ran on one 32-core Xeon VM, with each check on its own 2 to 10 cores and the seeds at a low priority beside them. The load average was 60 to 250.

## What it found

| Found by | Fault | Fixed in |
| --- | --- | --- |
| `test/nat`, in 8 of 60 runs | [A home returned to two undialable relays](../bugs/reservations-in-lockstep.md) | 0b66a197 |
| The scenarios `mixed` on 1 ring and `short` on 32 | [A notary missed a brief member](../bugs/notary-misses-a-brief-member.md), which left 5% and 35% of the deletions unverified | 83bab2e6 |
| `check_during_leave.py` | [`check` said `low` for 7 copies](../bugs/k17-check-during-a-change-of-view.md#a-group-that-changes-during-the-holders-read) | e39163f1 |
| `history_check.py` | [Slow reads and a 429 after a partition](../bugs/stale-congestion.md#after-a-partition). An unsaved `check` result in the same run has the signature of the row above, and did not recur. | 3b2d237e |
| Seed 9000318 | [Joiners could not measure a group of 3](../bugs/joiners-cannot-measure-a-short-group.md). The first fix, d03ccb28, admitted a newcomer that was too small. | 2b0c7bc5 |
| Aged seed 9101581 | [A compaction drops unread key lists](../bugs/compaction-drops-key-lists.md) | **Open** |
| 18 aged seeds | [A lost member outlasts its grantors](../bugs/lost-members-stay-active.md#without-its-grantors) | **Open** |

## Counts

| Check | Commit | Result |
| --- | --- | --- |
| Scenarios on 1 ring; on 32, which skip the 2 upgrades | f9a6f465 | **31 of 32; 29 of 30** |
| | e39163f1 | 32 of 32; 30 of 30 |
| | d03ccb28 | 32 of 32; 30 of 30 |
| The soak: 45,647 acknowledged writes, 321,182 reads, 369,269 deletions | f9a6f465 | P1 to P7 held. 1 write failed although at most 2 of its group were down. |
| The soak again: 45,608, 320,722 and 372,639 | e39163f1 | The same |
| `turnover.toml`: 175 processes, of which 45 are destroyed, and 70,196 deletions | f9a6f465 | P1 to P7 held without a revocation. The longest eviction took over 87 s. |
| The README's test command on 2 cores | f9a6f465 | Passed in 23 minutes. |
| The 116 reproduction scripts | f9a6f465 | 110 pass. The 2 above fail, and the 4 below. |
| | 2b0c7bc5 | 112 pass, and the 4 below fail. |

| Script that does not pass | Why | Replacement |
| --- | --- | --- |
| `power_loss_one_missing.py` | K74 is a limit of the fault model. | `TestKnownBugRestartWithOneMemberMissing` |
| `revoke_below_group_size.py`, `two_survivors_never_recover.py` | They revoke lost members without `--accept-loss`. With that flag they pass at e39163f1. | `TestFewSurvivorsRecoverAfterARevocation`, `TestMissingKeysAreUnavailableUntilTheLossIsAccepted` |
| `member_cache_rebuild_cost.py` | It compiles a test into a package that has moved. | `TestMemberCacheRefreshParsesOnlyChanges` |

Each cell has the seeds that passed, and in parentheses the revocations after an alarm that they needed.

| Fresh seeds | f9a6f465, from 9000001 | e39163f1, from 9400001 | d03ccb28, from 9410001 |
| --- | --- | --- | --- |
| Default | **14,999** of 15,000 (299) | 4,000 of 4,000 (68) | 4,000 of 4,000 (68) |
| `-sim.departures 2000`; its first seed is 100,000 higher | **1,986** of 2,000 (102) | **496** of 500 (30) | **499** of 500 (18) |
| `-sim.rings 32`; 200,000 higher | 3,000 of 3,000 (67) | 500 of 500 (7) | 500 of 500 (8) |
| `-sim.founders 210`; 300,000 higher | 40 of 40 (0) | 10 of 10 (0) | 10 of 10 (0) |

All 20 failures are stalls. No seed lost a record, deleted early, gave a wrong 404, crashed a node or accused a notary falsely. The aged seeds also needed 53, 20 and 12 accepted losses of old departures.
The 5 later aged failures were classified only by the warning that a member cannot be evicted, which each logs.
So about 2% of the default seeds still need the authority, against 7 of 200 at a6acd1e.

## Failures of CI before the freeze

A run at 1ffc80bc, at a load average of about 400, had three:

- `TestBlockedRangeHasFiveProversAndSurplus` had not followed a refactoring.
- The mutation `a copy outlives the pause` survived, because its test took a second poll for the start of the copy. It now waits for the first part.
- `TestHeartbeatsAndStatusContinueWithHungDisk` reached its last step only after the 20 s at which a hung disk counts as failed. Its node had also lost a lease, so the machine had probably stalled. **It is unchanged, and passed on reruns**, in under 6 s.

## Against Garage 2.2.0

`scripts/compare-garage.sh` at 83bab2e6: 3 alternating runs on 4 cores of that VM, with ext4 in memory, `--duration 5s --max-bytes 400MiB` and `prune --records 100000`. Garage's rates exclude its wait of 636 s.

| At 4 KiB | Fenwick (range) | Garage (range) | Ratio (worst) | Target |
| --- | --- | --- | --- | --- |
| Uploads per second | 6,604 (6,108 to 6,967) | 337 (331 to 389) | 19.6 (15.7) | 10 |
| Reads per second | 28,229 (28,019 to 30,050) | 4,599 (4,272 to 4,768) | 6.1 (5.9) | 5 |
| Deletions per second | 94,218 (84,056 to 109,597) | 2,993 (2,836 to 3,860) | 31.5 (21.8) | 20 |
| Deletions per CPU-second | 24,651 (23,417 to 28,476) | 1,008 (915 to 1,066) | 24.5 (22.0) | |

## Missed targets

The benchmarks ran at f9a6f465. [docs/benchmarks.md](../../docs/benchmarks.md) marks each miss, and these have the runs and the ideas left:
[`reclaim`](wave-roofline.md), [`churn`](full-length-churn.md#runs-at-f9a6f465), whose three full runs gave no verdict, [`return`](full-size-runs.md), [`peak`](peak.md) and [`events`](churn-calls.md#events).
The p99 of peak uploads of 4 KiB is twice that of a6acd1e, and was within 9% of it at e6934d51. The cause was not looked for. `return` alternated with a6acd1e only in runs that were starved of CPU.
