# Independent checks of the promises before the first release

The problem: repeat the promise check on the final code, review every fault test that was changed, and use the product from its docs alone.
It was made five times, each time apart from the writing of the code and of those tests. The latest check comes first.

This entry has the runs. The other parts are in [changed-tests.md](changed-tests.md), [code-reviews.md](code-reviews.md) and [usage-checks.md](usage-checks.md).

## Fifth check

It began on 0fc8f9d. Its own scripts found **two wrong "not found" answers**, both older than that commit, and the code changed three times while it ran.
The soak had 12 cores, and the rest shared 14. Each ran once on the commit that is named.

| Run | Commit | Result |
| --- | --- | --- |
| Soak, seed 339109 | 0fc8f9d | Passed: 45,251 acknowledged writes, 314,803 reads and 480,769 deletions on 170 nodes; converged in 1.6 s. |
| All 24 scenarios | 368cf5c, edf846e | Passed on both. On the latter, 84,504 acknowledged writes, 193,328 reads and 166,859 deletions. The 13 that had started on 0fc8f9d passed too. |
| Simulator seeds | 0fc8f9d, 368cf5c, edf846e | No failure in 26,800 from 48,000,001, 22,400 from 48,040,001 and 20,000 from 48,070,001. The first two campaigns were stopped for the next commit. |
| Seeds 47021296 and 47052475 | 0fc8f9d | Passed. The first draws other faults now, so it shows nothing. The fourth check's script passes 36 of 36 runs. |
| Scripts with 4 seeds; mutations | 0fc8f9d, 368cf5c, edf846e | 100, 108 and 112 runs passed; 9 of 9 caught each time. |
| Seeds 1 to 300; scripts | 0735c22 | The seeds passed. The run of the scripts reached its 50 s timeout after 108 passes and no failure. Nothing else ran on this commit in this check. |
| All 24 scenarios, and 20,000 seeds from 49,000,001, run afterwards by the author of the change | 0735c22 | Passed: 83,710 and 612,068 acknowledged writes. |

[lost-disks.md](lost-disks.md) has the two violations.

## Fourth check

It ran on 81b6194 and reviewed the changes since 61fb993. It found no wrong answer and no data loss, and **two runs that do not converge**.
0fc8f9d addresses their cause ([false-losses.md](false-losses.md)). This check did not run on that commit, nor on fd84960.
All runs shared one 32-core machine and its disk: the soak on 14 cores, and the rest on the other 18. Each ran once.

| Run | Result |
| --- | --- |
| Soak, seed 195088 | Passed: 44,836 acknowledged writes, 314,122 reads and 509,569 deletions on 179 nodes; converged in 2.2 s. 9 writes failed with at most 2 of the group counted as down, which breaks no promise. In the printed one, 2 members did not respond and a third had no lease or was catching up. |
| All 24 scenarios, three at a time | Passed: 84,652 acknowledged writes, 195,304 reads and 167,890 deletions. P4 is untested in the two that delete nothing. `leave-to-newcomers` took 22 s of the allowed 30 s to converge, `partitions` 21 s, `short` 4.4 s, the others at most 1.7 s. |
| 100,000 simulator seeds from 47,000,001 | **2 failures**, in 3.1 million acknowledged writes, 5.3 million successful reads and 5.2 million deletions. The exemptions applied to 13 "not found" answers with a liar, 32 revocations and 2 bootstrap peers. |
| Seed 45517990 | Passed, but on 81b6194 its second round draws other faults. On ca8bf77, the commit of the fix, it draws the original ones and converges in 0.9 s. |
| Every script, with `-sim.script-seeds 4` | All 96 runs passed. |
| `go test ./test/mutation -mutate` | All 9 mutations were caught. |
| Upgrades from 61fb993 and from 514a596: 12 nodes, 404 files, 2 joins, a clean stop | Both binaries listed the same 2,828 copies. With the new one, all 14 nodes voted, returned every file and answered 404 for a missing key, and 420 and 404 deletions verified with their digests. The same held after 50 more files and 2 more joins. The member log that 61fb993 left on the inspected node was empty. |

## Third check

It ran on 61fb993 and reviewed the changes since 514a596. It found no wrong answer and no data loss, and **one run that does not converge**, whose cause and fix are in [false-losses.md](false-losses.md).
The runs used 14 cores of a 32-core machine, next to a soak on the same disk. Each ran once.

| Run | Result |
| --- | --- |
| All 24 scenarios, three at a time | Passed: 84,435 acknowledged writes, 192,517 reads and 166,003 deletions. P4 is untested in the two that delete nothing. `leave-to-newcomers` took 21 s of the allowed 30 s to converge, `partitions` 8.7 s, the others at most 1.5 s. |
| 70,700 simulator seeds, from 45,000,001 and from 45,500,001 | **1 failure**, in 2.2 million acknowledged writes, 3.8 million successful reads and 3.7 million deletions. The exemptions applied to 13 "not found" answers with a liar, 18 revocations and 3 bootstrap peers. |
| The four scripts for a wrong "not found", with `-sim.script-seeds 4` | All 60 runs passed. An attempt with 8 seeds on busy cores was stopped after 170 s without a failure. |
| The store's model, 500 seeds from 4,500,000 | Passed |
| `go test ./test/mutation -mutate` | All 9 mutations were caught. |
| Upgrade from 514a596: 12 nodes, 404 files, 2 joins, a clean stop | With the new binary, all 14 nodes voted and returned every file, and 404 deletions verified with their digests. The same held after 50 more files and 2 more joins, with 815 deletions. The old binary then refuses the directory and names the format version. |

## Second check

It began on e75ff54 and found one violation, which c0512f4 fixes. The soaks, the scenarios, the campaign and the mutations were then run on c0512f4.

### Verdicts on c0512f4

| Promise | Result |
| --- | --- |
| P1: acknowledged only after 5 of 7 have the record durably | No violation in any run |
| P2: readable while at most 2 of the group are down | No violation in any run |
| P3: exact bytes or an explicit error | No violation in any run. **Violated on e75ff54** by a scripted run. 14 "not found" answers in the simulator fall under its exemption for a lying member. |
| P4: no deletion without 6 of 7 fresh proofs | No violation in any run |
| P5: every deletion is logged first, and an outsider can check it | No violation in any run |
| P6: surplus is reclaimed within 30 minutes | No violation in any run. In the simulator, an operator had to revoke members 23 times and to give a bootstrap peer 3 times. |
| P7: a returning node catches up before it votes | No violation in any run. **Violated on e75ff54** by the same script. |

Still open: the two cases of 404 in `docs/promises.md`, which this check did not try to produce, and a possible-loss alarm that lasts until the authority revokes the destroyed members.

### Runs

Each soak and each scenario had an idle 8-core virtual machine with AVX-512 and Linux 7.3, so batch hashing and cached reads were available. Each ran once per commit.

| Commit | Run | Result |
| --- | --- | --- |
| c0512f4 | Soak, seed 1 | Passed: 45,441 acknowledged writes, 316,216 reads and 482,275 deletions on 159 nodes; converged in 2.8 s |
| c0512f4 | Soak, seed 52807 | Passed: 45,081 acknowledged writes, 313,466 reads and 428,699 deletions on 176 nodes; converged in 10.5 s |
| c0512f4 | All 24 scenarios | Passed: 83,955 acknowledged writes, 193,332 reads and 165,983 deletions. P4 is untested in the two that delete nothing. `partitions` and `leave-to-newcomers` took 21 s of the allowed 30 s to converge, the others at most 1.7 s. |
| c0512f4 | 100,000 simulator seeds from 42,000,001 | No failure in 3.1 million acknowledged writes, 5.3 million successful reads and 5.2 million deletions |
| c0512f4 | `go test ./test/mutation -mutate` | All 9 mutations were caught, each by its expected check |
| e75ff54 | Soak, seed 1, which e477156 had failed | Passed: 45,498 acknowledged writes, 316,219 reads and 478,407 deletions on 159 nodes; converged in 2.9 s |
| e75ff54 | Soak, seed 70419 | Passed: 45,048 acknowledged writes, 314,866 reads and 565,229 deletions on 186 nodes; converged in 3.8 s |
| e75ff54 | All 24 scenarios | Passed: 84,258 acknowledged writes, 192,146 reads and 167,022 deletions |
| e75ff54 | 100,000 simulator seeds from 41,000,001 | No failure; 22 exempt "not found" answers, 23 revocations and 1 bootstrap peer |

A campaign from 7,000,001 was stopped after a minute or two without a failure, because that range had just been used.
In the four soaks, 4, 0, 10 and 3 writes failed although the checker counted at most 2 of their group as down, which breaks no promise. In the three printed examples, 2 members did not respond and a third had no lease or was catching up.

[absent-holders.md](absent-holders.md) has the violation.

## First check

It ended at 91c386b. Its violations and the weakened simulator checks were addressed afterwards: see "From 48 failures to none" in `simulator.md`.

### Promises

| Promise | Result |
| --- | --- |
| P1: acknowledged only after 5 of 7 have the record durably | No violation in any run |
| P2: readable while at most 2 of the group are down | No violation in any run |
| P3: exact bytes or an explicit error | Never wrong bytes. **Violated in the simulator**: "not found" for a saved record after a cut at a take-over. |
| P4: no deletion without 6 of 7 fresh proofs | No violation in any run |
| P5: every deletion is logged first, and an outsider can check it | No violation in any run |
| P6: surplus is reclaimed within 30 minutes | No violation in the scenarios. **Violated in the simulator**: some runs do not converge, and a leaver can exit with a surplus copy. |
| P7: a returning node catches up before it votes | No violation in the scenarios. **Violated in the simulator**, with the same fault as P3, and reported in the soak. |

The docs promise more: each receipt and proof survives a kill, every saved record ends on all 7 members, the allocation bound, no node exits by itself,
and an empty data directory is refused. The scenarios check each of these. The promises about input, access and the CLI are in [usage-checks.md](usage-checks.md).

### Runs

| Commit | Command | Result |
| --- | --- | --- |
| d29c460 | `fenwick-check run` on each of the 24 files of `test/faults/scenarios`, once, each on its own idle 8-core machine | All passed: 84,385 acknowledged writes, 193,728 reads and 175,317 deletions. P4 is untested in the two scenarios that delete nothing. `partitions` and `leave-to-newcomers` took 22 and 20 s to converge, the others at most 3.3 s. |
| d29c460 | `internal/sim/campaign.sh`, seeds from 1, on those machines; 99,600 had ended when the logs were read | **48 violations**: 35 `not-found`, 3 `catch-up`, 10 `convergence`. 13 further "not found" answers were excused as outside the threat model. Each replayed from its seed. |
| e5962a8 | `go test ./internal/sim -run TestSeeds -sim.first 500001 -sim.count 2000` | Passed. At a failure rate of 1 in 2,000, such a run shows little. |
| e762fc8 | `fenwick-check run test/faults/soak.toml --seed 1`, on the shared machine | **Failed**: 83 violations of P7 and 3 incidents. P1 to P6 held over 37,925 acknowledged writes, 290,931 reads and 371,880 deletions on 159 nodes, and it converged 1.5 s after the last fault. |

During 12 minutes of the soak, a 1,000-process benchmark raised the load average to over 4,000, and nodes did not answer for up to 100 s. All 3 incidents are timeouts in that period.
The 12 printed P7 violations are one return of one node, at its end. A destroyed member was evicted after 71 s, with a `departure_timeout` of 20 s, and the checker assumes at most 60 s.
The node voted 2 s before that eviction, without the cell that the eviction then gave it. This is bug 8 of `fault-tests.md` again. A signer must have reached its own panel for a whole
timeout, so the overload probably delayed the eviction. The check was not changed, and the run was not repeated.

[take-over-cut.md](take-over-cut.md) has the simulator's violations.

## Results for a6acd1e

The runs of that release shared one busy AMD EPYC virtual machine, with ext4 on disks in memory: 6 cores for the soak, and 8 for 3 to 5 scenarios at a time. Each ran once, with small records.
After 6d52067 the daemon changed only in an alarm about IPv6. The runs of 1c66dc2 have not been repeated; the [journal](promise-check-1c66dc2.md#runs) has their setup.

| Run | Commit | Size | Violations |
| --- | --- | --- | --- |
| `soak.toml` on 32 rings | 6d52067 | 45,625 acknowledged writes, 321,307 reads and 342,987 deletions | 0 |
| All 30 scenarios on 1 ring | 6d52067 | 113,683 acknowledged writes, 281,790 reads and 223,323 deletions | 0 |
| The 28 without an upgrade, on 32 rings | dc32e23 | 104,592 acknowledged writes, 264,909 reads and 194,812 deletions | 0 |
| 10,000 [simulator](../../docs/testing.md#the-simulator) seeds on 32 rings | 6d52067 | 5,000 with a forced membership fault | **1 seed** |
| 10,000 seeds on 1, 2 or 4 rings | 6d52067 | 5,000 with a forced membership fault | 0 |
| `soak.toml` on 1 ring | 1c66dc2 | 44,967 acknowledged writes, 317,976 reads and 542,227 deletions | 0 |
| 8 scenarios on 32 rings, full-size, at 80 ms and 1% loss, on 5 cores | 1c66dc2 | 2,783 acknowledged writes, 62,607 reads and 6,645 deletions | **P6 and P7 in 4 runs, and P2 in 2 of them**, with a saturated link emulator |
| Those 4 with a faster emulator, alone on 8 cores | 1c66dc2 | 1,908 acknowledged writes, 33,541 reads and 3,905 deletions | 0 |
| 3 power losses during pruning and migration | 1c66dc2 | 13,291 acknowledged writes and 45,820 logged deletions | 0 |

**An overload of 1,000 nodes on 32 rings can sustain itself.** On 96 cores with `hour` = 2m, 6,000 uploads/s and churn made leases lapse, and running members were evicted.
Four minutes after the load, 72% of the sampled nodes voted. That run's records were not read back. [The journal](wide-overload.md) has the profile.

**A small network that is far short of CPU misses the deadlines of P6 and P7 under heavy churn.** Its background work [slows down](../../docs/timing.md#congestion), and its members vote again by themselves.
`stale-founder` replaces half of 40 nodes in 17 s, and P6 allows 30 s after its last fault:

| `stale-founder` on 32 rings | Time until it has converged |
| --- | --- |
| Alone on 8 cores, 6 runs | 4 to 5 s |
| On 3 cores, 2 runs | 48 s |
| Three at once on 8 cores | 48 to 62 s |
| On 2 cores, 1 run | Over 150 s, by when every member voted and only rewrites remained |

The last three rows ran in memory, with the checker's wait raised to 150 s. Nothing is pruned while fsyncs take longer than the proof lifetime, which is 2 s there.
Such churn can also leave a possible-loss alarm, and "unavailable" for missing keys, until members that were destroyed just before it are revoked.

Seed [9400702](background-seeds.md) on 32 rings lost no record, but did not converge: 2 newcomers were destroyed while all founders left, which raised a possible-loss alarm. Nor did seed 772000128, outside this campaign, in which a dishonest member delayed a leave by the hand-over's limit of an hour.

Random runs can miss a case that needs many faults at one key, such as 3 or more lost disks. Only simulator scripts and a few scenarios test those.
The soak on 32 rings never stopped a pruner between its intent and its outcome; the scenarios and the power losses did.
