# The first pass of the final check

It ran before the last changes to the daemon, and was [repeated](final-check.md). [The check as a user](final-check-user.md) and [that of the promises](promise-check.md) are apart. The comparison with Garage was not run.
Everything but the benchmarks ran on one 32-core Xeon VM beside other work, at load averages of 100 to 3,900.

## Counts

| Check | Commit | Result |
| --- | --- | --- |
| Scenarios on 1 ring | e6934d51 | 32 of 32 |
| Scenarios on 32 rings, which skip the 2 upgrades | e6934d51 | 29 of 30. `damaged-bytes` failed by [a fault of the checker](../bugs/inventory-before-removal.md). |
| Scenarios on 32 rings again, with the corrected checker | d366892f | 30 of 30 |
| The soak: 167 processes in all, 45,647 acknowledged writes, 318,168 reads, 361,917 deletions | 01f72368 | P1 to P7 held. 13 writes failed although at most 2 of their group were down. All 286,113 deletions with a reachable notary are verified. |
| The README's test command on 2 cores | e6934d51 | 22 minutes. **`TestEmulatedBenchmarksCompleteAtTinySizes/return` failed**, because a node exited. All else passed. |
| The 116 reproduction scripts | 01f72368 | 111 pass; see below. |

| Fresh seeds at e6934d51 | First seed | Passed | False accusation of a notary | No convergence | Panic | Revocations after an alarm |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 7000001 | 9,995 of 10,000 | 3 | 2 | 0 | 192 |
| `-sim.rings 32` | 7200001 | 7,989 of 8,000 | 9 | 1 | 1 | 148 |
| `-sim.departures 2000` | 7100001 | 1,982 of 2,000 | 1 | 17 | 0 | 161 |
| `-sim.founders 210` | 7300001 | 40 of 40 | 0 | 0 | 0 | 1 |

No seed lost a record, deleted early or gave a wrong 404. The accusations came from a notary that lacked space, and the [panic](../bugs/relayed-miss-crashes-a-download.md) from a shared slice.
The seeds without convergence mostly had a lost member whose grantors were gone, which nobody evicted.

After those fixes, at e2bf0a88, 4,000 of 4,000 default seeds from 8000001 passed, with 82 revocations after an alarm. Of 1,000 aged seeds from 8100001, 49 needed a revocation and 32 an accepted loss of old departures.
**Aged seed 8100693 did not converge**: a `possible_loss` alarm remained.

| Script that does not pass | Why | Replacement |
| --- | --- | --- |
| `power_loss_one_missing.py` | K74 is open | `TestKnownBugRestartWithOneMemberMissing` |
| `revoke_below_group_size.py`, `two_survivors_never_recover.py` | They revoke lost members without `--accept-loss`. Copies with that flag, and no other change, pass. | `TestFewSurvivorsRecoverAfterARevocation`, `TestMissingKeysAreUnavailableUntilTheLossIsAccepted` |
| `member_cache_rebuild_cost.py` | It compiles a test into a package that has moved. | `TestMemberCacheRefreshParsesOnlyChanges` |
| `evicted_founder_skips_join.py` | Its setup timed out: the 8 members of one side had not evicted the other 6 after 45 scaled minutes. 4 further runs passed, as did 4 at e6934d51. It keeps no logs; [a stall of one lease](safety-rule-check.md#the-timeout-of-evicted_founder_skips_joinpy) reproduces it. | |

Among the 111, `gocryptfs_cached_proof.py` first lacked gocryptfs, and `history_check.py` its arguments.

## Against a6acd1e

Three alternating runs each on a dedicated VM with 32 AMD EPYC cores, all valid. `upload` had `--duration 3s --max-bytes 400MiB`, `read` `--duration 2s --records 20000 --max-bytes 200MiB`,
both `--no-scenarios`; `prune` had `--records 300000`, and `starvation` `--baseline 2s`.

| | a6acd1e | e6934d51 | Ratio of medians |
| --- | --- | --- | --- |
| Uploads of 4 KiB per second, `http` | 24,540; 34,475; 27,633 | 31,707; 32,819; 31,814 | 1.15 |
| The same, `client` | 32,069; 31,335; 25,275 | 28,865; 31,266; 29,919 | 0.95 |
| Uploads of 256 KiB, `http` | 1,241; 1,045; 985 | 1,053; 1,098; 1,082 | 1.04 |
| The same, `client` | 1,169; 1,044; 983 | 1,007; 1,102; 1,033 | 0.99 |
| Reads of 4 KiB, `http` | 193,494; 192,009; 170,574 | 191,376; 195,419; 190,972 | 1.00 |
| The same, `client` | 110,494; 115,730; 84,534 | 109,910; 104,237; 107,749 | 0.98 |
| Reads of 256 KiB, `http` | 33,488; 34,641; 29,301 | 33,901; 33,984; 35,189 | 1.01 |
| The same, `client` | 18,970; 19,743; 16,309 | 19,001; 19,656; 19,801 | 1.04 |
| `prune`, deletions per second | 67,535; 70,456; 70,302 | 180,347; 185,954; 164,172 | 2.57 |
| The same per CPU-second | 16,686; 18,445; 18,235 | 30,146; 29,508; 26,902 | 1.62 |
| `starvation`, seconds | 21.8; 22.4; 15.4 | 12.7; 16.3; 7.0 | 0.58 |
| Its read p99, ms | 8.3; 8.0; 7.7 | 10.3; 12.2; 14.5 | **1.52** |
| Its upload p99, ms | 338; 425; 165 | 275; 533; 69 | 0.81 |

The median p99 of every `upload` and `read` case is within 9% of a6acd1e's. The read p99 of `starvation` rose while its wave became shorter; its bound is 50 ms.
