# Final check

The problem: repeat the promise check on the final code, review every fault test that was changed, and use the product from its docs alone.
It was made five times, each time apart from the writing of the code and of those tests. The latest check comes first.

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

| Violation of P3 and P7 | Before the fix | After it |
| --- | --- | --- |
| 4 of 5 holders lose their disks, and the fifth is silent while 7 members are active | Wrong absent votes in 11 of 40 seeds with 8 members, and 4 of 4 with 7 | 0 of 200 on 368cf5c |
| The lost disks return 20 s apart, and the later ones answer summaries before they know of their loss | Wrong absent votes in 27 of 160 runs with 8 members, on 368cf5c | 0 of 320 with the change of edf846e |

With the `catch-up` check disabled, clients got "not found" in both. Neither loses a record. [not-found.md](not-found.md) has the causes, and a third case that this check missed:
its script with random return times passed 120 seeds on edf846e, where another one failed 11 of 640. Each new script found a new case, so more may remain.

The review of 0fc8f9d found no way to hide a loss or to block. The adopted mark is saved together with the loss, and the immediate save runs in its own task.
A second loss after an adopted mark is recognized in 64 of 64 runs, and 32 of 32 fail with the marks disabled.
`TestFinishedDiskReplacementsLeaveNoLossAlarm` fails without the immediate save, but passes 6 of 6 seeds without the adopted mark, which only a unit test covers.

Not analysed: with 4 empty disks, one destroyed member and a power loss of all 5 s after the first writes, no member reported a loss and the alarm cleared by itself. The panels had probably not saved a mark yet.

## Fourth check

It ran on 81b6194 and reviewed the changes since 61fb993. It found no wrong answer and no data loss, and **two runs that do not converge**.
0fc8f9d addresses their cause ([not-found.md](not-found.md)). This check did not run on that commit, nor on fd84960.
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

### The violation

Seeds 47021296 and 47052475 fail `convergence`. In both, 7 members get empty disks in turn, each reporting `synchronized` before the next. The whole network restarts within 0.2 s of the last, and one member is destroyed.
A possible-loss alarm about that one member then stays. A trace showed 5 and 4 members that report a loss, although all but one of them had caught up:

- `HasLostData` was cleared in memory, but its save waited for `minSaveInterval`.
- After a power loss, the panel returned the progress mark from before the wipe, which exceeded the new one.

The defect is older than the reviewed changes. A script of that case fails on 4 of 4 seeds on both 61fb993 and 81b6194, and on none if 2 s or 10 s pass before the power loss. It does not compile on 514a596.

### Tests changed since 61fb993

| Change | Verdict | Evidence |
| --- | --- | --- |
| The benchmark's space check is capped by the live records | Stricter | The old cases are unchanged, and the new one fails without the cap. |
| The slow source in `fetch_test.go` | Stricter | It fails without the check for a batch in progress, as before, and also without the one for responders. |
| `TestStoresEmptiedByPruningLeaveNoLossAlarm` | **Passed without its fix** on its default seed | It fails on seeds 2, 3 and 4. e0ce48b changes the default. |

### Code review

No quorum rule changed, and each shorter wait can only lower the number of members that are counted.

| Code | Finding | A test fails without |
| --- | --- | --- |
| `wasStoreEmpty` | It is saved together with the progress mark, and an empty store still never counts as once complete. It lags by one heartbeat, so a stop just after the last deletion still reports a loss. | Its use; its loading |
| Member log | An entry still needs its checksum and generation. Only the current format version was accepted, so the next version would have dropped old entries silently; fd84960 changes that. | The search for the next entry |
| Survey after `surveyDelay` | A short timeout starts the survey and never ends a round. Each member is asked once, so a liar cannot prolong it. | The short delay |
| `LimitOptionalWait`, `isGroupCurrent`, `disagreeingCount` | Skipping the outside sources gives `syncFailed`, which is retried. 3 members that disagree already ruled out a nearby quorum, and 2 liars cannot cause the skip. | Not tried |
| Fetch responders | They change only the order. Every source is still asked before a key becomes wanted. | The check for responders |
| Resend in `measurePiece` | At most 6 in total, whatever the replies say | The resend |
| `VerifyBatch` | It checks the same header and checksum as `ReadBatch`, and passes every failure on to it. | The comparison |

## Third check

It ran on 61fb993 and reviewed the changes since 514a596. It found no wrong answer and no data loss, and **one run that does not converge**, whose cause and fix are in [not-found.md](not-found.md).
The runs used 14 cores of a 32-core machine, next to a soak on the same disk. Each ran once.

| Run | Result |
| --- | --- |
| All 24 scenarios, three at a time | Passed: 84,435 acknowledged writes, 192,517 reads and 166,003 deletions. P4 is untested in the two that delete nothing. `leave-to-newcomers` took 21 s of the allowed 30 s to converge, `partitions` 8.7 s, the others at most 1.5 s. |
| 70,700 simulator seeds, from 45,000,001 and from 45,500,001 | **1 failure**, in 2.2 million acknowledged writes, 3.8 million successful reads and 3.7 million deletions. The exemptions applied to 13 "not found" answers with a liar, 18 revocations and 3 bootstrap peers. |
| The four scripts for a wrong "not found", with `-sim.script-seeds 4` | All 60 runs passed. An attempt with 8 seeds on busy cores was stopped after 170 s without a failure. |
| The store's model, 500 seeds from 4,500,000 | Passed |
| `go test ./test/mutation -mutate` | All 9 mutations were caught. |
| Upgrade from 514a596: 12 nodes, 404 files, 2 joins, a clean stop | With the new binary, all 14 nodes voted and returned every file, and 404 deletions verified with their digests. The same held after 50 more files and 2 more joins, with 815 deletions. The old binary then refuses the directory and names the format version. |

### The violation

Seed 45517990 fails `convergence`, and replays with the binary of `campaign.sh`. One member is destroyed during 7 joins, and evicted. Directly afterwards two members get empty disks,
the whole network restarts, a third member returns with a snapshot, a node joins, and three members are cut off in one direction for 12 s.
Two minutes after the last fault, all 20 members vote and hold no surplus, but none is synchronized, and each has a possible-loss alarm about 1 evicted member.
While that alarm lasts, a read of a missing key is "unavailable" in place of 404. The docs expect an operator only after 3 or more members are destroyed.
The cause was not established, nor whether 514a596 has it. Neither the check nor the seed was changed.

### Tests changed since 514a596

| Change | Verdict | Evidence |
| --- | --- | --- |
| The benchmark's space check allows two blocks per large deletion | **Weaker, with cause** | The fixed 1 MiB was below the store's documented bound. But that bound is 8 KiB per *live* large record, and this one is per *deleted* record, so it is too loose for a node that keeps few records. It should also be capped by the live count. The checker's P6 bound is unchanged. |
| Store: written bytes at most 6 times the record bytes, not 5 | Accepted | The ratio is 5.25 with the prefill and 4.23 without, so the margin is the same. |
| Store: a damaged copy is written once; entries inside record bytes | Same | The first counts only the second `Put`. The second cuts off the zeros, and embeds the same entries as before. |
| Simulator: `runPlan`, `hasLossAlarm`, `drawSettings` | Same | Refactoring. The cases, seeds and revocation condition are unchanged. |
| Membership and `VerifyUpdate` tests | Added | No assertion was removed. |
| `TestComputeHeadroom` | Same | Exact values for an interval of 30 s |

### Code review

| Code | Finding | A test fails without |
| --- | --- | --- |
| Zero prefill | Zeros start after the last entry and never parse as one. A failed append truncates them. A crash before the footer's truncation is durable leads to a scan. | The prefill; the truncation |
| Member log | An entry needs its checksum and the table's generation, and none follows a torn one. Damage in the middle drops the later entries without a warning. | The fsync; the generation check |
| Skipped comparison | Versions are read before the comparison, and counted after records are visible. Only pruning removes records. | The count of puts |
| Forwarding hedge | The receipts of one reply are verified as before. | Not tried |
| `VerifyUpdate` | It skips only a certificate equal to a stored one. The record's signature is always checked. | The comparison of certificates |
| Heartbeat rotation | A lease still needs more than a third of the panel. A majority counts from the older of two rounds. By calculation, a progress mark reaches the whole panel within 50 s. | The count over two rounds |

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

### The violation

The docs listed it as a case that no test had produced, and none of the random runs above did. A script does: the holders of a saved record stop,
newcomers join between them and its key, every running node restarts, and a client reads. The list of absent holders was in memory only,
so the new group voted the record absent and the client got "not found". No record was lost.

| Commit | Holders | Joins | Restart | Failed seeds |
| --- | --- | --- | --- | --- |
| e75ff54 | 5 stopped | 14 | Yes | **2 of 20** |
| The same | 3 stopped, 2 wiped | 14 | Yes | **12 of 20** |
| The same | Either | 14 | No | 0 of 40 |
| The same | Either | 4 | Yes | 0 of 40 |
| The same | 5 stopped | 8 | Yes | 0 of 20 |
| e75ff54, with a second script | 3 stopped, 2 wiped | 14 | Yes | **5 of 6** |
| c0512f4, with that script | The same | 14 | Yes | 0 of 25 |
| c0512f4 | The same | 3 waves of 7, each nearer to the key | Yes | 0 of 25 |
| c0512f4 | The same | 2 waves of 14, or 4 of 7 | No | 0 of 50 |

The waves tested a guess that the list is lost once the nodes that have it are displaced too. They did not confirm it.
`TestNewcomersDoNotHideAbsentHolders` now has the restart. Clean random runs say little about a case that needs many joins at one key.

### Tests changed since 91c386b

None is weaker.

| Change | Verdict | Evidence |
| --- | --- | --- |
| Simulator: exited members must have no record and no unreclaimed bytes | Stricter | It removes an exemption of the first check. |
| Simulator: a liar is a member that has forged a receipt, an absent vote, a summary or a key list | Stricter | Before, every test double was one, from its installation. |
| Simulator: a bootstrap peer only for a node that no voting member knows | Stricter | The old condition is one half of the new one. |
| Simulator: forced faults and scripts | Added | Without the flag, a seed draws its faults as before. |
| Checker: `follow`, staggered polls | Added | `run` polls as before. `follow` checks less than `run`: it lists no disk after a kill and scans no file. `docs/promises.md` now says so. |
| Mutation "proofs answered from the index" | Same | It follows the prover's new code, and `possession` still catches it. |
| Membership tests keep a disk across restarts | Same | The one test that needs an empty disk replaces it. |
| `TestComputeHeadroom` | Same | Exact values for an interval of 12 s in place of 4 s |
| `TestFailedAuditsDeleteNothing` | Accepted | With the quorum per key at 5, it fails on the missing record. |
| The store's model | Accepted | Only `checkSpace` is skipped, in the two documented cases. Without the fsync, all 40 seeds fail. 500 new seeds pass. |
| Connection reuse | Accepted | It fails with an idle pool of 63 for 64 callers. |

### Code that the simulator does not run

The review found no wrong answer and no data loss.

| Code | Why it is safe | Evidence |
| --- | --- | --- |
| Inline reads | They return only a record whose key, size and checksum match, after the sender and catch-up checks of the ordinary handler. They never vote absent. | A test fails without the checksum. |
| Inline heartbeats | They call the ordinary handler. | Reading |
| `rawio` | A short or failed cached read falls back to `Get`. Partial writes resume. `Fdatasync` returns every error. | Reading, and its tests |
| `batchhash` | Its results are compared with the standard library's. The checker computes its own HMAC for every logged deletion. | 365,000 fuzz cases with AVX-512 |
| Pooled fetch buffers | A buffer is released after `Put` returns, and `Put` has no timeout. | Reading |
| `Store.ReadChunks` | It verifies each record, and falls back to `Get` for one that has moved. | **No store test failed without that fallback.** `TestReadChunksFollowsRecordsThatMoveBetweenChunks` now does. |

A stress test of `GetCached` and `ReadChunks` during reclamation on a real filesystem passed, also under the race detector. It was not kept, because it caught two mutations in only 1 of 10 runs.

### Use from the docs

From a fresh clone: the demo passed in 11.8 s on 2 cores, and `go install`, `devnet up`, `status`, `put`, `get` and `down` worked as the README says. `go test ./...` passed on a1d55b5, on 4 cores.

| Input to `restore` | Result |
| --- | --- |
| 306 files, with an empty one, 4 MiB, and a newline, a backslash and a trailing space in names | Identical tree in 66 ms; a rerun writes nothing |
| CRLF with a byte order mark, UTF-16, upper case on stdin | Identical tree |
| `--tag`, a bag, a bare key, a repeated entry | Restored |
| `..`, or a symbolic link out of the output directory | Refused; nothing was written outside |
| An absolute path | Written below the output directory, as documented |
| An existing file, directory, pipe or dangling link | Reported and kept |
| A missing record; an MD5, binary or empty manifest; a bad line | The message names the cause, and the exit status is 1. Entries before a bad line are restored. |
| A name that starts with a space | **Written without the space**, so `sha256sum -c` failed. Fixed in 73f4ba4. |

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
and an empty data directory is refused. The scenarios check each of these. The promises about input, access and the CLI are under "Use from the docs".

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

All 38 `not-found` and `catch-up` failures contain the fault "cut at a take-over", 5 of them with no other fault, in networks of ordinary size.
A fix changes the schedule, so a failed seed that passes afterwards is no evidence. That fault was therefore added to every round in a copy of the source,
with 0 to 2 random faults in place of 1 to 4, and run on new seeds from 600,001:

| Code | Failed seeds |
| --- | --- |
| 370ccf3 | 15 of 1,000 |
| A first, uncommitted fix: recently activated members do not carry a lease, and the split guard needs 4 uncovered holders | 4 of 2,100 |
| 7d2033a | 0 of 3,600 |

The logs of the 4 seeds that failed the first fix suggest three causes, none confirmed. In 2, two of the cut-off holders were lost and revoked, which leaves 3 uncovered. In 1, the cut-off side still voted after its eviction.
In 1, a node voted absent 1 ms after an evicted holder had begun to return. The `convergence` failures were not diagnosed here.

### Changed tests

| Change | Verdict | Evidence and action |
| --- | --- | --- |
| `TestFiveProversDeleteNothing` no longer waits for two failed audits | **Weaker; supplemented** | With 2 members stalled no audit starts. The test passed with the quorum per key lowered to 5 in `proof` and `prunelog`. In the new `TestFailedAuditsDeleteNothing` all 7 respond and 2 have no space; it waits for two failed audits, and fails on that mutation. |
| The store's model no longer combined a full quota with missing hole punching, nor injected ENOSPC into unlink, stat, truncate and fsync | **Weaker; replaced** | With both restored, 2 of 2,000 seeds fail (1748 and 1928), on space only. Dropping the faults had also dropped the durability checks under them. The faults are back, and so are the 40 default seeds. Only the space assertion is skipped, without holes at a small quota and after a failed unlink; 2,000 seeds pass. Both defects remain, and `docs/storage.md` states them. |
| Connection reuse: fewer than 128 connections, not exactly 64 | **Weaker; replaced** | It passed with an idle pool of 48. The test now requires a round that opens no connection, and fails with that pool. |
| Checker, P6: no block of only surplus, not no surplus byte | Accepted | P6 defines reclaimed by blocks. The new bound is tighter than the old one below 24 MiB per store, and looser above that for records over 4 KiB. |
| Checker, P2 and P7: `mayBeStranded` | Accepted | Stricter than P2's wording, which excuses at 3. Judged again without it, the second soak has 264,133 P2 checks in place of 263,248, and no further violation. It had no unit test; there are now two, at 4 and 5 down. Its use in P7 was undocumented. |
| Checker: the scan before the kill decides the allocation bound | Accepted | An early kill happens only after that scan has met the same bound. Surplus blocks are still judged on the final disk. |
| Checker: an intent without an outcome, after a disk fault | Accepted | P5 asks for the proofs first, and 6 are still required. Without a fault the outcome is required too, except in a collected deployment. |
| Checker: "does not vote" is judged at the deadline; records saved after the final kill began are not required on all 7 | Accepted | An early end still needs every member to vote, and P1 still covers those records. |
| `full-quota` at 16 MiB; retried interceptions and `fill-disk` | Stricter | The faults now take place. |
| Simulator: exited members' disks are ignored | **Weaker; hides a defect** | With a check of leavers' disks, 4 of seeds 500,001 to 500,600 fail. A leaver can exit with a surplus copy (bug 6 of `fault-tests.md`). The process checker still requires an empty leaver. |
| Simulator: "not found" with a liar and fewer than 5 honest holders, all impaired | **Weaker; stated** | It follows the threat model, but counts any test double as a liar, even a slow or busy one. |
| Simulator: revokes on the possible-loss alarm, and restarts a node that knows no voting member | **Weaker; stated** | Convergence then needs an operator, which P6 does not allow for. The restart took place in 1 of 2,000 seeds. |
| Simulator: smaller networks, lighter churn, fewer second rounds | Accepted | No fault was dropped, and more were added. Each seed covers less. |

The first versions of the five-prover test and of the store's model were never committed, so they were rebuilt from their descriptions.
The second check reviewed the two replacements and the new test.

### Use from the docs

From a fresh clone of e762fc8, on a devnet of 12 nodes and a busy machine. "Test" means that the line rests on that test and was not repeated by hand.

| Requirement | Shown by |
| --- | --- |
| The demo in under a minute on 2 cores | 13.5 s under `taskset -c 0,1` |
| All tests pass, and CI calls them | `.ci/run` calls the README's command. It was not run as part of this check. |
| Real files, 12 to 18 nodes, exact placement and logs | `TestGrowthMovesEveryFileToItsNearestNodes` |
| 2 down, 3 down, 5 provers | `TestGroupToleratesTwoFailuresButNotThree`, and the two tests above |
| Tampered logs name the entry and the reason | `TestVerifyTamperedLog`; observed for one altered byte, in both verifiers |
| Bad input | `TestBadInputIsRefusedAndLosesNothing`. Observed: oversized upload, wrong hash, malformed key, CID and JSON, bad sizes and addresses, swapped files, a directory in use; MD5, binary and empty manifests |
| Docs, journal entries, `baseline` tag, `bench reclaim` | Present; the benchmark was not rerun here |
| Volunteer: three commands, one commented file | Active 4 s after the start, with a byte order mark and CRLF in `config.toml` |
| systemd unit | `systemd-analyze verify` objects only to the uninstalled binary. It was never run under systemd. |
| `go install` and the release archive run the demo elsewhere | Both observed. `.ci/run` cross-compiles; the arm64 and macOS binaries were not run. |
| NAT; an unreachable node says so | Tests in `test/nat`. NAT-PMP does not work on Linux. |
| Quota, upload limit, `leave` | `full-quota`; 117 MiB left in 0.7 s with progress and an empty store. Only the limit's configuration was tried. |
| `status` and the dashboard say why pruning is blocked | With 2 members paused, both named them. The page was viewed in Chromium, with every required part. |
| Metrics | `promtool check metrics` 2.42 passes |
| Archivist: `put`, rerun, `sha256sum -c` | 420 files, with an empty one, 4 MiB, and a newline and a backslash in names: 0.5 s, and 0.2 s again. A larger file points to `import`. The progress bar was not viewed. |
| `check` | Plain, `--tag`, a bag, UTF-16, and upper case with a byte order mark and CRLF |
| `import`, `export` | 202 MiB in 3.2 s with 115 MiB of memory, and back in 1.5 s with 44 MiB. The CID equals that of Kubo 0.40.1. |
| Gateway | Range, ETag, caching, `Repr-Digest`, OpenAPI and `?format=raw` with curl; an identical copy with rclone |
| Scripts, other sites, tokens | HTML is served as sandboxed text; a foreign `Origin` or `Host` is refused; `TestStoredScriptDoesNotRunInBrowser`, `TestAccessPolicy` |
| Auditor | 12 logs fetched, 708 deletions verified with their digests by both verifiers, and `show --key` |

Found on the way:

- `--upload-limit 40Mb` meant 40 MB, and `5` meant 5 bytes a second. Both are refused since f536238.
- The Python verifier called an unrelated directory valid. It now refuses it, as the product does.
- `prune-log verify` ignores `$FENWICK_GATEWAY`, and the docs now say so.
