# A search for regressions since 216cdb68

By a model that wrote none of the code, after the store, replication and membership were split, and the member table, exchanges, retries and scheduler rewritten.
It found **one regression, now fixed, and no wrong answer or loss**. Up to 14 scripts and 3 scenarios shared 14 cores with other work, at a load average of up to 1,160.

## The scripts of earlier bugs

Each script drives real processes, here in its own network namespace. 184 ran on c100b47a, 6 on 32cf4f6a, and 2 with the fix below. After a failure, 216cdb68 ran the script next, so the load was similar but not equal.

| Run | Passed at once | Regressed | Failed with both binaries | Failed once, and passed with 216cdb68 and in a rerun | Not run |
| --- | --- | --- | --- | --- | --- |
| 192 | 183 | 1 | 4 | 4 | 40 |

Those not run show later or open bugs, or only measure. 9 further runs with the scripts' options for damaged, emptied or expired tables and for restarts passed.

| Script's subject | Failure | At 216cdb68 | Later |
| --- | --- | --- | --- |
| **A lagging node's traffic (K130)** | 708 to 1,219 kB in two runs, with a limit of 480 | 149 to 164 kB | [Fixed](../bugs/k130-repeated-member-records.md#it-returned-with-the-group-records): 259 to 291 kB in two runs |
| 24 of 160 return on 2 cores | 147 voted after 129 s; 27 other leases lapsed | 71 after 135 s; 537 lapsed | On quieter cores, all after 79 s, and none lapsed |
| A nearly full network loses a quarter | Records with 2 copies, where 5 fit | 3 copies, on a quieter machine | Open; one run each does not show a difference |
| A relay's windows | The set-up saved 2 records of the 10 needed | The same | Passed on quieter cores |
| Proofs on gocryptfs | The program was not installed | The same | Passed |
| A check during joins; a check on a slow downlink; a partial hand-over | The test's filesystem was full | Passed, with space | Passed |
| An unreachable member among 205 | 28 of the set-up's 1,000 uploads got no reply, with a timeout of 15 s | Passed | Passed twice; side by side, in 29 s against 25 |

No script failed because of a changed internal. Five read or alter `membership/table`, `log` or `votes`, and one builds with an overlay of `time.Now`. They pass, but I did not verify that each alteration still hits the field that it means.

## The checker's scenarios

| Build | Rings | Run | Passed |
| --- | --- | --- | --- |
| c100b47a | 32 | 30 | **27** |
| 32cf4f6a, the two upgrades from edc7aa7 | 1 | 2 | 2 |
| 95a8a089 with the fix | 1 | 30 | 30 |
| d3adae8b: `adjacent-churn`, `conflicting-views`, `lost-group` | 32 | 3 | 3 |

P1 to P5 held in every run. The three failures:

| Scenario | Failure | Evidence |
| --- | --- | --- |
| `lost-group` | P6, 38 of 40 checks; P7, 8 nodes did not vote 40 s after the last fault | The load average was about 900, and a restart of 8 nodes took 20 s. No disk hung. Starvation is my inference. |
| `mixed` | P6, 28 of 49; P7, 7 nodes did not vote after 44 s, and one lacked a saved record of its group | 35 nodes reported a read, write or `fsync` of over 20 s. |
| `notaries` | 4 nodes did not vote for 2 minutes, and a partition found no free notaries | All 27 reported the same, for 2 minutes. |

**Wrong set-up.** During the last two, 160 nodes of 216cdb68 starved on 2 cores on the same ext4, which [holds its journal](one-scheduler.md#method).
Each of the three then ran on 32cf4f6a and on 216cdb68 at the same time, with unchanged files and seeds, and all six runs passed. In `lost-group`, at a load average of up to 1,160, the final inventories began after 13.5 and 13.6 s.

At 17a052b4, beside the whole CI, all 30 scenarios passed on 32 rings. The two of the upgrade were not repeated.

## A join wave beside 216cdb68

`fenwick bench reclaim --baseline 20s`, alternating on a VM with 32 cores. All six runs are valid, and they show no difference beyond their spread.

| | b83627d9 | 216cdb68 |
| --- | --- | --- |
| Seconds to reclaim | 10.2, 7.3, 8.3 | 7.2, 15.3, 8.7 |
| CPU seconds of the nodes | 158, 120, 133 | 123, 213, 139 |
| Read p99, ms | 22, 13, 10 | 20, 14, 14 |
| Upload p99, ms | 101, 49, 50 | 57, 358, 52 |
