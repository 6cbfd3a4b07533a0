# Whether changed fault tests stayed as strict

Each [promise check](promise-checks.md) reviewed the tests that had changed since the one before. The latest comes first.

## Since 61fb993

| Change | Verdict | Evidence |
| --- | --- | --- |
| The benchmark's space check is capped by the live records | Stricter | The old cases are unchanged, and the new one fails without the cap. |
| The slow source in `fetch_test.go` | Stricter | It fails without the check for a batch in progress, as before, and also without the one for responders. |
| `TestStoresEmptiedByPruningLeaveNoLossAlarm` | **Passed without its fix** on its default seed | It fails on seeds 2, 3 and 4. e0ce48b changes the default. |

## Since 514a596

| Change | Verdict | Evidence |
| --- | --- | --- |
| The benchmark's space check allows two blocks per large deletion | **Weaker, with cause** | The fixed 1 MiB was below the store's documented bound. But that bound is 8 KiB per *live* large record, and this one is per *deleted* record, so it is too loose for a node that keeps few records. It should also be capped by the live count. The checker's P6 bound is unchanged. |
| Store: written bytes at most 6 times the record bytes, not 5 | Accepted | The ratio is 5.25 with the prefill and 4.23 without, so the margin is the same. |
| Store: a damaged copy is written once; entries inside record bytes | Same | The first counts only the second `Put`. The second cuts off the zeros, and embeds the same entries as before. |
| Simulator: `runPlan`, `hasLossAlarm`, `drawSettings` | Same | Refactoring. The cases, seeds and revocation condition are unchanged. |
| Membership and `VerifyUpdate` tests | Added | No assertion was removed. |
| `TestComputeHeadroom` | Same | Exact values for an interval of 30 s |

## Since 91c386b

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

## Up to 91c386b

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

## A hung disk that also hung sysfs

`TestHeartbeatsAndStatusContinueWithHungDisk` sometimes froze its node on 2 cores. Every suspended `openat` that I read was of `/sys/devices/system/cpu/online`, which glibc's allocator opens in a new thread of a cgo build.
A real disk cannot block that. The test now sets `MALLOC_ARENA_MAX`, and passed 192 of 192 runs. A model that had not written the change found it as strict.

## From a6acd1e to 615a6d0

A model that had written none of the changes read the diff of every existing test, check, mutation and promise. No scenario file changed. A verdict without numbers rests on reading alone.

| Change | Verdict | Evidence and action |
| --- | --- | --- |
| Simulator: the group at the decision replaced the challenged group in `checkDeletion` | **Weaker; restored** | P4 names both groups. The quorum is now checked in each. |
| The known issue of 3 empty disks just after 2 evictions was removed | **Still open; restored** | The regression test waits for convergence first. With the disks emptied 0, 0.3, 0.9 and 3 s after the eviction, the alarm stays on 2, 0, 0 and 0 of 12 seeds. With the departure delay of 1,000 members, it stays on 12, 12, 8 and 0. The row and an expected-to-fail test are back. |
| Two tests of old evictions ran 16 seeds as assertions, but had searched 40 and 100 | **Weaker; restored** | All 140 pass, in 49 s of CPU time. |
| `TestOverloadOfABusyProcessorEndsInTime` | Same workload; supplemented | As an assertion it would pass if every seed failed its set-up. At least 6 of 12 must now reach the pause, and all 12 do. |
| `TestStolenKeyStoresNoRecord` replaces a known issue | **Narrower** | The fix needs `--stolen`. After a plain revocation the key still stores 1/32 of each capacity, which the test requires and the threat model states. |
| A proof and a deletion survive a change of the group | **Looser rule; accepted** | P4 still needs 6 provers in the present group. New cases cover a voter and a prover that leave it. |
| `TestAdmissionWindow`: 64 comparisons under congestion, not 8, and complete cells no longer one at a time. `TestLateRepliesExtendALeaseButStartNone`: replies after 5/8 of a lease, not 3/8. | **Looser rules; accepted** | Both follow a deliberate change of the product. |
| Ten mutations are detected by a unit test, no longer by a simulator script | **Weaker; stated** | Each rule is pinned, but nothing shows its effect on a network. Three are about a wrong 404: 2 liars, a damaged holder among snapshots, and unreadable data of an unnamed source. |
| `TestReturnerFindsANetworkOfNewcomers` (e5678f1) | Stricter set-up, **weaker mutation** | Another test now detects "newcomers probe no evicted member", so nothing shows that this one needs the pull of tombstones. |
| Tests and faults that revoke with an accepted loss | Same | That is what every revocation meant before. Plain revocations have tests of their own. |
| Recovery by `network recover` in place of `first-start`; no splitting of cells by history | Accepted | The mechanisms are gone, and each simulator scenario has an assertion. |
| `runKnownStepBackRace` searches 4 seeds | Same | Every check still applies, and a fix must now hold on all 4. |
| `TestNewcomerDefersTheShareOfAStalledNewcomer`, `TestSmallNewcomerCopiesNothingBeforeItsShareIsMeasured`, `TestFullCellIsComparedAgainAfterASplit` | Accepted | Only the set-up changed: a record in each piece, a newcomer on every ring, and a wait for the retry's jitter. |
| Store: 6 reads at the start, not 4; 2 log records per segment, not 1; one more block | Accepted | Each grows by just the new files or stamps. |
| Store: tests remove `ends` or the mirror | Same | Without that they would not reach the code that they test. New tests cover both files. |
| The other removed known issues, and the checker | Same or stricter | The checker requires the quorum in both groups. |

## Mutations that new mechanisms masked

Six mutations survived once distant holders listed their keys and the overload rules changed.

| Mutations | Cause | Change |
| --- | --- | --- |
| Four about former holders | The names of distant holders also led a read to the record. | Both scripts remove those names from the replies. They then failed without a mutation: a member that lists a key replies "listed", and reads asked only members that replied "not held" for their former holders. Reads now ask both. |
| An eviction on 10 votes | A collector now waits 30 s for signatures, which outlasted the test. | The test checks again 25 s later. |
| The periodic check under congestion | A second rule postpones it too. | The mutation removes both. |

## From adc5004 to 09a56379

A model that had written none of the changes read the diff of every existing test, check, mutation and promise, and each later edit of a new test. No scenario file, exemption rate or linter rule changed. A verdict without numbers rests on reading alone.

| Change | Verdict | Evidence and action |
| --- | --- | --- |
| `TestOneFalseSizeDoesNotInflateTheShare` tests the median of 3 answers, not of the pieces | **Weaker; hid a bug** | A single answer decides if the others come over 0.5 s later. With 0.7 s, a liar made the share of an archive of 200 tiny records look like 6.6 TB, and the join waited for the next measurement. `TestKnownBugEarlyFalseSizeDelaysAJoin` shows it. |
| The known issue of a shared, saturated link was removed | **Partly open** | Its test now allows 429 for half of the reads, which the link's rate justifies. But the row also had lost votes and late pruning, and the scenario that showed them has not run again. |
| `TestRestoredGroupLearnsOfDistantHolders` no longer tracked its record | **Weaker; restored** | Absent votes are checked again from the holders' return, and it passes. Between their eviction and return, P3 allows 404, as it did in a6acd1e. |
| `TestSilentHolderIsReplaced` lost the holder that only the successor cannot reach | **Narrower; restored** | It passes. |
| Five mutations are detected by a unit test, no longer by a script: the history hint, concurrent steps back, the addresses of revoked members, canceled polls, and the backlog of a saved write | **Weaker; stated** | Each rule is pinned, and the scripts remain, but nothing shows that they need the rule. |
| `TestBurstIsAdmittedByLinkRate`: 1 more transfer and 1 more second. `TestWriteWaitsOnlyForItsOwnQuorum`: 2.5 s, not 2. | **Looser rule; accepted** | A waiting request may now overrun its deadline by a fifth of its wait. With the old limits the first fails: 11 transfers in 18.5 s, against a request timeout of 25 s. |
| `TestDeferralEnds` pauses 3 holders, not 1. `TestPausesCauseFewTransfers` reverses its assertion. | **Looser rule; accepted** | A silent holder now counts until its eviction. New tests bound that time, and the mutation with 5 holders remains. |
| `TestNewcomersRepairBrokenSpans`: one broken span on 1 and 2 rings, not a loss of 30% on 1 and 4 | **Narrower; stated** | The feature is new in this release. Nothing tests a repair after a wide loss. |
| `TestKnownBugSlowLogSyncBlocksPruning` moved to the limits | Accepted | The proofs are synced between the challenge and the deletion, so the fsync must fit into their lifetime. A second challenge after the fsync would be fresh but not logged first. P6 has stated the limit since a6acd1e. |
| The promises | Same | P1 to P7 lose no check. P5 gains the verified share. P3 names more causes of "unavailable", and P6 excepts spare copies, which are off by default. The note on a small network that is short of CPU remains. |
| Checker: `parseRingAssignments` takes the issuer's signature | Same | The issuer is the authority, or a registrar whose delegation the parser has verified. |
| Checker: `listSamples` counts a refused connection as a gateway that is down | Accepted | Only without a fault timeline, and P2 excludes such a gateway. A timeout still fails. |
| Checker and simulator: excuses for lost logs | Stricter | The checker excused every shortened log, and now only that of a replaced or absent disk. The simulator no longer excuses a false head. |
| Simulator: accepts the loss of retired members on an alarm | Accepted | Only after a snapshot, with 5 suspect members, and under the unchanged ceiling for revocations. |
| `bench churn`: a possible-loss alarm ends the wait, and a pause includes the delay of its signal | Accepted | An alarm that stays fails the run, and the final checks are unchanged. |
| `TestReturnersDoNotOutvoteTheirEvictions` | Accepted | It has a second case. The unknown signers count towards the panel, so their evictions have 11 votes, as real ones would. |
| `TestOmittedEvictionsHideNoHolder` replaces the test of truncated lists | Stricter | Every case remains, with a full and a limited list. |
| `TestUnconfirmedProverDoesNotMakeRecordSaved` waits for 5 copies | Same | It waits up to 2 s more for its precondition, and still requires 5 provers and "not saved". |
| Tests of the tombstone archive, the slow-log breaker, spaced probes and the timeout of a challenge were removed | Accepted | Those mechanisms are gone. Their successors, and the archive's migration, have tests. |
| `TestDeletionNeedsPruneLogAtItsPath`, `TestEachAuditDrawsNewNonce` block another sync | Same | Each still detects its mutation. |
| `TestTwiceTheLoadGivesSteadyThroughputAndEarlyRefusals` measures from the first success to the last | **Slightly weaker, with cause** | One sync ends up to 5 s of writes, so a fixed interval was off by up to 14%. A stall of up to 10 s at the ends of the 30 s now goes unseen. The limits are unchanged. |
| The seal tests restore snapshots that keep their stamps | Same | A copy now voids the seal, and would not reach the rules that they test. Copies have two tests and mutations of their own, and the limit is narrower. |
| The other removed known issues; notaries; `TestPutContinuesAfterAnyFailureOfOneFile`, `TestExportQuotesStoredNames` | Same or stricter | Each issue has a regression test, or a narrower row. The last two changed only their set-up, for batches and resumed exports. |

**Not reviewed.** The mutation "restart drops the history hint" survived its simulator script, whose writes now succeed without the hint. A unit test detects it instead, so the hint may be superseded.

The mutation "a copy keeps the slot of its ring" survived, because its writes recovered within the test's 15 s. The test now allows 6 s. Without the mutation it passes with 1 s, and with it fails with 10.

**Still weaker, by a further review against a6acd1e.** `check_messages.go` in the simulator skips an OK reply to a challenge whose request or list does not decode, which used to fail the run. It credits no prover, so the check of P4 is intact.
The simulated operator also accepts the loss of an alarmed range, which needs no destroyed member and so can hide a false alarm.

## With the deletion of the history

These are by the model that made [the change](checkpoints-replace-history.md), and are no independent review.

| Change | Reason |
| --- | --- |
| The simulated operator has the condition of a6acd1e again, on real members alone. Accepting old departures is an exemption of its own. | 100 remembered evictions had excused every alarm in an aged network. The stricter check found two bugs. |
| A backup keeps no limit of a full filesystem. | The fault freed only the original, so a restored member stayed full for good. |
| The unit tests of histories, copies and the hint became `TestCoverableEvictions` and `TestOnlyACheckpointAccountsForAnEviction`. `TestNearbyEvictions` and `TestMarkerNeedsAComparisonAfterTheSnapshot` expect less coverage. | Each case that expected no exemption still does. |
| `TestCatchUpPostponesThePull` became `TestPulledEvictionNeedsAnotherComparison`. | The rule is replaced. |
| The upgrade in `TestOutageAfterAnOldDepartureRaisesNoAlarm` writes a table of edc7aa7. | It only removed the checkpoints, which no longer is an upgrade. |
| `TestLostTableDiscardsCheckpoints` blocks the node's comparisons. | It saved new checkpoints within 10 ms. |
| "Evicted newcomer is no former holder" is detected by a unit test, and "ledger ignores the generation" by the alarm. | Their scripts pass without either rule, because a restarted group now needs a checkpoint. |

The five mutations that only unit tests detected:

| Rule | Finding |
| --- | --- |
| The history hint | Superseded, and deleted. |
| Concurrent steps back | Needed above 17 members. In the script, the reservation of an exit masked it. A mutation of both now fails that script. |
| The addresses of revoked members | Needed. Newcomers in the script had bootstrap peers on the revoked side, so it failed on only 1 of 12 seeds. Without those it fails on 4 of 4. |
| Canceled polls | Needed. Its former test fails again without it, by the order of its messages, and the direct one stays. |
| The backlog of a saved write | Not settled. The overload scripts pass without it on 2 seeds, so only a benchmark can show that it is needed. |

## From e6934d51 to d488d860

A review by a model that wrote none of these changes. No scenario changed. The 252 mutations of the areas with the most changes were all detected at a5cb3649.

| File or test | Verdict | Evidence |
| --- | --- | --- |
| `checker/judge_disks.go`, `audit.go`, `prunelog.go` | **Was weaker; mended** | The longer interval also excused a receipt or proof after the decision. `TestVoteAfterADecisionNeedsALaterDeletion` passes at e6934d51, and failed until only inventories got that interval. The mend also touches `judge_operations.go`, and has had no other review. |
| `sim/check_messages.go` | As strict as at a6acd1e | It fails on a malformed request, list or proof, and on a wrong number of replies. |
| `sim/check_convergence.go` | As strict as at a6acd1e in fresh networks | The condition is the same. |
| `sim/exemption.go`, `aged.go` | Stricter than at e6934d51 in its trigger; **its ceiling is fitted** | The accepted loss needs that condition too, but covers all keys. Its ceiling rose from 2% to 4.5% after the measurement. |
| `sim/fault_cleanstop.go`, `member.go` | Stricter | Every second clean restart is also a reboot. |
| `TestForwardedWriteDoesNotWaitForASilentForwarder` | Stricter for small records; **the old input fails** | Its 101 bytes took 20 ms on the direct path, and now 592 ms. That became a known issue, and since its [fix](peak.md#three-changes) is `TestForwardedLargeWriteDoesNotWaitForASilentForwarder`, with the same limit. |
| `TestOutageAfterAnOldDepartureRaisesNoAlarm` | True to its name; **the old input fails** | A loss of only `checkpoints` on all members now needs a revocation: `TestKnownBugLostCheckpointsAfterAnOldEviction`. |
| `uploadallowance_test.go` | **Had dropped an open bug; mended** | A modified node spreads 12 of 12 allowances by a leave. The test and the row are back. |
| `seal_test.go` | Same or stricter | The old input of `TestCopiesOfOneCleanStop...` is implied by the new test of snapshots. The cost of the boot marker had no test: `TestKnownBugRebootWithOneMemberMissing`. |
| `voting/history_test.go` | **Was weaker; mended** | Two mutations of rules that remain survived the package's tests. The test is back, with four mutations. |
| Other tests of `voting`, `tombstones_test.go`, `retirement_test.go` | Same | The deleted cases were of deleted rules. The changed ones expect fewer exemptions. |
| `nightly_test.go` | **Was weaker; mended** | It had lost the default parallelism. |
| `TestEndToEndLinksBoundASharedQueue` | **Weaker** than at its first commit | It ignores the first 20 s, not 12. With 12 it fails at 85% of the capacity, and with 14 it passes. |
| `TestGrantorCountsMissedRemovals` | Same | The revocation is now counted, and the discard of counts is still asserted. |
| `TestLostTableDiscardsCheckpoints`, `revokedturnover_test.go` | Same; stricter | Their mutations are detected. |
| `TestRemoveExpired`, `TestFalseSizesDelayNoJoin`, `torn_test.go` | Stricter | All old cases remain, and two known bugs became assertions. |
| `gateway/batch_test.go` | Same, for a changed API | An unreleased batch result names no replicas any more. |
| `collector_test.go`, `wire_test.go`, `public_test.go`, and other renamings | Same | |
| Mutations of tombstones | Coarser | They remove both pulls. Removing only the old one still fails two tests. |
| `bench churn`: batched preload | Same | It no longer counts 5 replicas per acknowledgement, but all 7 copies are verified and noted before the faults. |
| `bench churn`: status samples | No check is weaker; **figures are coarser** | The peak surplus is sampled every 6 scaled minutes, not 2, and a killed node loses up to that much of its counters. |
| Preloads retry a 429 for 5 minutes | Same | No measured request is retried. |
| `docs/promises.md` | No promise or condition changed | The checker's instructions moved. P3 does not name the reboot beside the crash, which the known issues do. |
| The other docs | **Six limits were lost; restored** | Three of allowances, one of a recovery, and two conditions of a valid benchmark. Many thresholds are now only in the journal and the code. |
| `docs/known-issues.md` | Complete, but for one test | Every named test exists, and every `TestKnownBug` has a row. The failure of `turnover.toml` has no expected-to-fail test. |

## From d488d860 on

A review by a model that wrote none of these changes. Up to aa26e3ce, no scenario, `*judge*.go` or `check_*.go` changed. Since a6acd1e, three scenario files were added and none was edited.

| File or test | Verdict | Evidence |
| --- | --- | --- |
| P3 in `docs/promises.md` | Stricter on 404; **looser on "unavailable"** | A revocation alone no longer ends a disk's count as a copy. But the text now allows 503 for missing keys after evictions, and in every known stall, so a new row there widens it. The fixed promise allows any explicit error. |
| The rest of `docs/promises.md` | Same or stricter | P4 needs both groups, and P5 the network logs. P6 excepts spare copies, which are off by default. P1 and P2 are unchanged. |
| `checker/judge_disks.go`, `judge_operations.go` (9087810e) | As strict as at a6acd1e, but for the bug that it fixes | A receipt or proof needs a later decision, as before. Only a listing may fall between a decision and its outcome's entry. P2 uses the same test, so such a listing no longer makes a known holder. |
| `exemptOldLoss` | New, so not weaker; **it can hide a false alarm** | It runs only inside a6acd1e's condition for a revocation, and excuses no 404. That condition counts leavers, and its ceiling of 4.5% was fitted. So aged seeds do not show that an old network needs no authority. |
| `TestEndToEndLinksBoundASharedQueue` | **Weaker** than at its first commit; not in a6acd1e | It measures from 20 s. The controller carries 69% of the capacity from 8 to 20 s, 78% from 12 to 20 s, and 99% after. No test bounds that dip. |
| `TestLostTableDiscardsCheckpoints` | Same | Blocked comparisons only keep the node from saving new checkpoints. It fails without the discard. |
| Upgrade tests with a6acd1e's table in place of edc7aa7's; `TestFormatVersion2KeepsItsPossibleHolders` (43ebbc17) | **Looser on alarms, stricter on 404; accepted** | The old input now gives 503 on purpose, and is `TestKnownBugUpgradeWithoutAGenerationRaisesAnAlarm`. A wrong 404 became an assertion. |
| `TestNewcomersEvictALostMemberInAnAgedNetwork`: 11 newcomers, not 24; `TestLostMemberIsEvictedWithoutItsGrantors` | **Weaker; the old inputs fail, which is stated** | Both relied on the waiver of witnesses, which a6acd1e did not have. `TestKnownBugLostMemberOutlastsItsGrantors` has their cases. |
| The checker polls for evictions (P7) | **Looser in one case, stricter otherwise; accepted** | A late eviction used to show only if its successor happened to return, as a false accusation. It is now a violation by itself, but unjudged while 4 of the panel do not vote. No limit or seed moved, and P6 gains no time. |
| `TestHeavyChurnBlocksNoEviction`: 6 waves, not 15, with lost confirmations | Shorter, with a harder fault; accepted | It is new in this release, keeps its limit, and now also requires convergence. |
| The large write past a silent forwarder, `TestCheckLimiter`, `TestCongestionEndsWithItsCause` | Same or stricter | A known bug became an assertion. The old cases keep their inputs and limits. |
| `TestProvisionalCopyStopsWithTheSilence` (5d3de0f1) | Stricter; **it depends on its seed** | Only the moment of the resumption changed, and the mutation fails it again. By its author's run, 4 of 40 seeds fail, and 3 did before; one was traced to the set-up. |
| `TestBlockedRangeHasFiveProversAndSurplus` (ee629a71) | Same | It makes the call that the constructor used to make. |
| The tests that the two splits and the renamings touched | Same | A comparison of each function's numbers, operators and assertions from aa26e3ce to 5d3de0f1 shows only the rows above, moved helpers, and a dropped constant argument. The 4 removed mutations and 2 further removed tests were of the waiver. |

## The fixes of K103 to K158

Models that did not write the changes judged them.

| Change | Verdict |
| --- | --- |
| `TestAgedSeeds` ends as an expected failure if a lost member [outlasts its grantors](../bugs/lost-members-stay-active.md#without-its-grantors) | **Weaker**, and accepted as the marking of an open bug. Two of the suggested limits were added afterwards: no member has the eviction, and the disks were emptied within a departure timeout. |
| P3 allows 503 for an evicted member that "may ever have been" in an emptied group. P5 names the pruners' faults that the checker already excused. | Were weaker, and are restored, as is P2's first attempt. P3 stays stricter on 404s, and P5 on clean stops. The two cases are known issues with tests. |
| A departed member's fork, and a head missing for 25 days, fail only `verify --strict` | **Weaker.** `--strict` and an audit without a notary are stricter. |
| `judge*.go`, `check_*.go`, the other exemptions, the tests of distant holders, and those of the gateway, disks, receipts and authority | As strict or stricter |
| `TestImportWithParentSendsOnlyChanges`, `TestFailedGetKeepsOutputFile`, and the mutation of a late batch holder | Were weaker, and are restored |
| The two tests of a fetch without a lease expect a missing notary too | Accepted; they no longer show an exit status of 0 |
| Three re-pointed mutations of the search and the tombstones, and the tests that went with the hedge of batch reads | Not judged. `TestTruncatedSearchCompletesNoCell` now detects the removal of `IsTruncated` alone. |
| Three mutations (emptied founders, padding of small outputs, obsolete tombstones) survived, because a later rule guards the same case. Each now removes both guards. | Not judged. **Weaker:** no mutation shows the older guard alone. |

## Restored after a review

- `TestFindChangedRings` makes 0 to 11 changes again, as `TestFindChangedKeys` did. Its function returns whole rings, so `TestChangeHasExactlyTheChangedKeys` checks the exact keys where a view's change computes them, against each member's responsibility.
- P7's deadline for an eviction is 30 scaled minutes again, without an extension. The checker still does not judge it while 4 of the panel do not vote, which is the open bug of `TestKnownBugStoppedPanelMembersDelayAnEviction`.

## In the work on speed

Models that did not write the changes judged them.

| Change | Verdict |
| --- | --- |
| P2, P3, P5 and P7 in `docs/promises.md` | No weaker than in aa26e3ce. P7's checker still excuses a late eviction while 4 of the panel do not vote, which has an expected failure. |
| The line lost from `prune/check_test.go` | Only a rename |
| `TestFindChangedRings`, `TestMemberCannotFillTheDisks` | Were weaker, and are restored |
| The former expected failures of K130 to K136 and of slow uplinks; `TestFailedAuditsDeleteNothing`; `TestEarlierAnswerLeavesASilentSubjectEvictable` | As strict or stricter |
| `TestRepliesWithoutMergedPanelsCountInOneRound`, `TestActivationLeavesASilentSubjectEvictable`, `TestEvictionAndJoinAboveTheSurveyLimit`, and the test of an undialable member | **Narrower**, following the new rules of activations |
| K137's test asserts readiness in place of `voting` | **Weaker**, as the fix intends: `/readyz` can answer 200 for a node that does not vote in every cell |
| `TestPingsOfSeveralRoundsAddUp` runs among 120 members | Accepted. The case of 40 is an expected failure again. |
| [`TestFreedSpaceReturnsToFilesystem`](../bugs/flaky-freed-space-on-btrfs.md) on btrfs | Out of metadata: accepted. Out of blocks: **weaker**, and accepted only as the marking of an open bug. It is strict again since that was fixed. |

## After c80ea2a7

| Change | Verdict of a model that did not write it |
| --- | --- |
| P7's checker no longer excuses a panel that does not vote | Stricter than aa26e3ce but for two cases, which 774476ca closes |
| `TestFreedSpaceReturnsToFilesystem` on btrfs | As strict as at aa26e3ce again, but the metadata case counts only data blocks |
| `TestRecoverAfterTheLossOfEveryTable` | **Slightly weaker:** it no longer shows that a revocation ends the wait. Restored as a second case. |
| `TestKnownBugRepairSpreadsAModifiedNodesRecords` | **Narrower:** no case is a leave with pushes. Restored, and every case now fails above 2 allowances, not 10: a leave spreads 5 to 12. |
| `TestHalfOfANetworkKeepsVoting` names its halves | As strict, with the half of c80ea2a7 and an expected failure for the one that failed |
| "restart ends the dating of deletions" moved from the simulator to `TestVerifyNotarizedLog` (702b80dc) | **Weaker; restored.** A notary now records its held heads before it stops, so the script no longer needed the rule. Its new case without a held head verifies 0 of 1 deletions under the mutation. Both detectors are kept. |
| "report omits nearby evictions" also empties the eviction index (38c969ee) | As strict. Reports read only that index, the script is unchanged, and the old edit has a detector of its own. |
| "cataloged end never advances" and "record after the cataloged end counts as cataloged" (885dd45e) | As strict. The edits and assertions are unchanged. The tests only remove `ends`, which reports the same loss without the catalog, and the case that keeps it remains. |
| Three tests require the footers an hour later (471e5e66); the pause of the restored founders (938ddc9d) | Stricter; as strict. The first only adds assertions. The second moves a pause from a shared helper to the one caller that needs it. |
| d0869d5b restores the revocation in the recovery's test, and the leave with pushes | Stricter |
| a78bab50: an alarm's faulty holders include the members within its cell | **Looser,** only on a ring with at most 7 staying members. It agrees with P2 for some key of that cell, although not for each. |
| a78bab50: the simulated operator reads the alarms again | **Looser:** an alarm that rises later is excused too, on the same conditions. The retry of `acceptOldLosses` did not check those again, and now does. |
| a78bab50: `campaign.sh` counts failed seeds with batches | Stricter |

## Audits and mutations, at 8e5bbf6e

Judged by a model that did not write the changes.

| Change | Verdict |
| --- | --- |
| Mutations share one build (922ae4c3) | As strict. 1,208 of 1,234 are behind a switch, each with its own index. For each of those, replacing only function bodies reproduces the mutated file byte for byte, so no edit is dropped, and none is in `init` or under a `//go:` directive. The other 26, such as constants and initializers, get their own build. The index is set before any importing package initializes, and children that run the test binary inherit it. Binaries that a test builds had no overlay before either. A detection needs a failure with the index and a pass of the same binary with 0, so a switch without effect shows as a survivor. The 129 mutations of audits, notaries, clean stop, read and write were run, and all are detected; the others were not run. |
| The control of a mutation with its own build is the shared binary with index 0 | As strict: that runs the original bodies. |
| Detectors skip `second_verifier` in `TestVerifyNotarizedLog` | As strict. Only the Go verifier can now detect them, and the ordinary run still has the Python cases. |
| `TestEveryHistory` hashes a binary encoding | As strict. All 5 searches visit the same numbers of states at depth 5 (5,428 to 29,243), and the depth is unchanged. An unsupported field type panics. A future string field would be reduced to "empty or not", silently. |
| `t.Parallel` in the store's tests | As strict: no workload, seed or assertion has changed. |
| `TestRollingRestartOfNotariesKeepsGroupsVerified` has a case without a held head | Stricter, and it detects its mutation. |
| `TestKnownBugNotaryWithoutTablesLogsAnEvictedMemberAsActive` became the case "no tables" (3190bc8d) | As strict. With the same dropped requests it forbids any entry for the member, and then requires a log with only the eviction. It no longer requires a log while tables are withheld, which is the fix's cost. |
| `TestKnownBugSecondChainAfterALeaveFailsTheAudit` became `TestSecondChainAfterALeavePassesTheAudit` (74bd1a50) | Stricter: it also uses an earlier mirror, and counts the deletions. |
| The accepted-loss fuzzer allows a third field; fixtures gained fields; retargeted mutations (74bd1a50) | As strict. Each edit disables the same rule. |
| P5's new sentence, "Nothing is lost if the node has handed its log over at a leave" | No weaker, but it holds only while a kept copy survives. |

## Membership, clean stops and the gateway, up to 23a98cf3

Judged by models that did not write the changes, unless stated.

| Change | Verdict |
| --- | --- |
| bc587d94 inverted a case of `TestRepairNeedsEveryPresentTable`, and dropped one of `TestCopyOfEveryTableDoesNotRepairThreeLosses` | **Weaker; restored** in 70e4317b. Those cases guarded against a false 404. |
| The gateway's tests also fill the new shares of the read budget (ee360b56) | As strict, by reading. That commit raised the deadline of the new `TestFullLogRequestsFurtherFooterDrops` from 2 to 10 minutes. |
| `TestJoinsAfterAnOutageLeaveASourceOfTombstones` without its cases of 3 or more emptied disks (70e4317b); `TestDisputeTally` with the veto (aaf9a31b) | As strict as at 702b80dc; stricter |
| `TestEveryHistory` has early stops (4b040d89) | Stricter |
| `TestTamperedDiskMakesRunVoid` alters the record after its node has stopped (d9d0f0ea) | As strict. The test was wrong: the scrub repaired the record in 2 of 40 runs. |
| "Old members count as entrants" is detected by `TestFurtherSourceKeepsACredibleQuorum` | **Weaker; restored** by `TestFourCompleteMembersDecideWithoutCheckpoints`, which detects the same edit on a network. No fault of 5b2281b8: with that commit's line removed, the mutant hangs in the busy loop that it fixed, during the script's evictions and before any assertion. So the old script detected only that loop. |
| "Three reporters outweigh the panel" is detected by `TestDisputeTally` | As strict, by its author's reading. The veto of aaf9a31b also stops that forgery, so the network's test now detects a second mutation, which removes both rules. |
| "Newcomers hide grants without a revocation" is detected by `TestEvictionsThatHiddenGrantsAllow` | **Weaker, by its author's reading.** It survived its unchanged script at ade5a06f, with 8 of 8 seeds, for a reason that was not found. The rule is pinned, but nothing shows its effect on a network. |
| The simulator reuses the listing of an unchanged store (8e5bbf6e) | As strict. Blocks are immutable, so every write, damage or truncation changes what it compares. |
| P2 names the 451 of a denylist (d2622bae) | Slightly weaker as worded, although the denylist was documented already. |

## The store's packages and `ReceiptTally` (ab0b3a0d, 183ee3eb, 528c2725, d5f3c533)

Judged by a model that did not write the changes. It read the first and last diffs whole, and compared the conditions of the others after normalizing their names. It found no change of the store's behaviour.
With 3 and 4 pending revocations, and 2 more members down, a gateway of this build and one of 216cdb68 agreed on the status, the number of replicas, the check and the receipt for each of 144 writes. `replicas` is now in the group's order.

| Change | Verdict |
| --- | --- |
| `TestCatalogUpdateAfterACheckpointIsNoLoss` appended the entry itself | **Weaker; restored.** It no longer ran `FlushCatalog`. A full disk now really delays the update, and the test requires that. It fails if a checkpoint drops the tail's tombstones. |
| `TestUnreadableGapFailsTheEncoding` read a file that fails everywhere | **Weaker; restored** to one bad offset among readable data. |
| `TestLogIsCheckpointedAfterStampsAlone…` writes catalog entries | As strict: both kinds pass through `writeLogRecords`, whose rule sees only the size. |
| `checkSpace` computes the log's charge from its size | Stricter: it no longer trusts the store's own figure. |
| `FuzzParseLog` was split from `FuzzSegmentParser` | Stricter: it has an assertion. |
| `forceCheckpoint`, `reopenWithoutHoles`, `removeGenerations`, `measureUnsortedBytes`, `TestOpenSegmentIsNotCompactedEarly`, `TestIndexPagesStayFull` | As strict. |
| "An extended write counts a receipt twice" has three edits | As strict. The tally stops that fault too, and has its own mutation. |

`TestTooFewDomainsGiveWarnings` now repeats its survey until every member has reported, with the same assertions. This is its changer's own verdict: as strict.
Its one failure left no output, and did not recur in 40 runs at a lowered priority or in 63 starts, some staggered. With processes stopped at random for seconds, 1 or 2 members missed the 4 s of their reports in 5 of 22 surveys, and 3 such members are critical. That is the probable cause.

## The retry queue (de1b0ba6)

Judged by a model that did not write the change.

| Change | Verdict |
| --- | --- |
| `WithRetries(0)` in the tests of the client and the commands, in `devnet.Node.NewClient`, and in the clients of the benchmarks and of `fenwick scale` | As strict: it is the earlier default. One case of `client_test.go` no longer pins that default, which changed on purpose. |
| `WithRetryTimeout(0)` beside a count, in 3 tests of the client and in the commands that do not wait, such as the audit of prune logs | As strict: only the count applies, as before. |
| The demo's clients kept their count, and so got 15 minutes | **Weaker; restored** with `WithRetryTimeout(0)`. |
| The commands that `test/cluster` runs got 15 minutes | **Weaker; restored** with `--retry-timeout=0` in `executeCommand`. |
| The gateway's batch test and the tests of the local token got the new default | **Weaker; restored** with `WithRetries(0)`. |
| `bench deposit` and the `put` of `bench interfaces` run the commands with default flags | **Slightly weaker; kept**, because they time the defaults, also of binaries without the flag. A stall that outlasts 5 retries now lengthens the reported time, where it voided the run. |
| `bench paused-deposit` | It hides nothing: it runs each command once, and checks the downloads, the receipt and the disks. |
| `requestInKeyOrder`'s tests report from other goroutines; the tests of `copyChecker` moved to the client | As strict: the assertions are the same. |

## The member table's bases and the founders' base

Judged by reading, by a model that did not write the changes: 764e3067, 4bbf45a8, b3ff338d, 856cc911, 26010433, a72cb5de and ec4cc543.

| Change | Verdict |
| --- | --- |
| Renamed fields, methods and files in tests and mutations | As strict. Each edit disables the same rule. |
| The tests of rings call `deriveFrom` | As strict. It is a helper over `ChangeRoles`, which the product uses. |
| The tests of views build from a table, and the inherited panels are asserted | As strict; stricter |
| `TestEvictionIndexAgreesWithAScan` no longer passes the previous view | Weaker by itself: it builds no index from an earlier one. The comparison with the last release's views in `roster_test.go` covers that. |
| The mutations "a displaced member does not dial the joiner", "report omits nearby evictions" and "view omits its list of evicted members" have new edits | As strict |
| "placeholder of a removal is listed" edits only `WalkMembers` | As strict for that list. Its test also asserts `ListSummaries`, whose filter has no mutation. |
| A network file of version 4 without `founders_base` has another error, and version 5 is refused | As strict |
| The stable addresses' test has a record with sequence 1 | As strict. A founder's first record has the stable addresses itself. |
| The compaction schedule's test saves through `SaveChanges`, and a damaged base has an overlay | Stricter |
| `TestChangesAreSavedWithoutSpaceForABase` counts the saves that wrote a base, and not the writes (ed0bbcd5) | Changed by this judge, and not checked by another. One compaction now repeats its write for each part of the reserve, so two compactions within one save would pass. |

## Gossip and table exchanges, f720324c to c8a5dd3b

Judged by a model that did not write the changes.

| Change | Verdict |
| --- | --- |
| Tests and mutations that moved with their packages (f720324c, fab0c644) | As strict: only paths and names differ. The mutations of exchanges, tombstones, member waves and `revoke` are all detected. |
| Counts of records include changes (1812ccc1); the oracle's lists come from the digest tree (881fe928) | As strict. |
| `dropGossip` also strips the records of mismatch replies (2e03096c) | As strict: it keeps the premise of its scripts. |
| The simulator's `forgeEvictions` was not changed, and so dropped the changes of its replies | **Weaker; restored.** It forged evictions almost only of founders. It now forges them in changes too. |
| No test sent invalid group records | Added `TestGroupRecordsAreVerifiedAndLimited`. |
| "Eviction and crash, 64 records" of `TestDamagedFailedUploadRaisesNoAlarm` became `TestKnownBugManyDamagedUploadsOutlastACrash` (3a10b645) | **Weaker, and justified.** The claim is exact: at 216cdb68, 5 of the first 12 seeds fail, and the new test fails too. Of 48 seeds, 19 fail there and 25 after the changes, which shows no difference. The variant's mutations are still detected. No passing test now has many such keys and a crash. |

## Joins beside an emptied group

`TestFirstRoundJoinsBesideAnEmptiedGroupHideNoRecord` now enforces the order that its comment assumed. This is its changer's own verdict: narrower, with the same seed and assertion, and it still detects its mutation.
The other order, which 1% of its seeds had at 216cdb68, is [an open bug](../bugs/outdated-tables-hide-an-evicted-holder.md#three-joins-do-not-always-prevent-it) and has a test that is expected to fail.

## The scheduler (cf46d9d0 to e1b38ebc), and changes that only their authors had judged

Judged by a model that did not write the changes. All 1,258 mutations of 216cdb68 still exist by name, among 1,462. No fault scenario, checker or promise has lost a line since then. The scheduler's 6 retargeted mutations, and those of the three scripts below, were run and are detected.

| Change | Verdict |
| --- | --- |
| `TestSpareCopyOfAFartherSuccessorIsTheSixth` lets the evicted member answer polls (22ebf04b) | As strict for its rule, with the same seed and assertions, and it passes on 8 of 8 seeds. It no longer has a member that is silent to the deferring successor until its eviction. |
| `TestFirstRoundJoinsBesideAnEmptiedGroupHideNoRecord` (fca22743) | **Narrower, and justified.** It enforces the order that its comment stated, and the other order has a test that is expected to fail. Both behave so on 8 of 8 seeds. |
| `TestTooFewDomainsGiveWarnings` (d2ae647f) | As strict about domains: it repeats only a survey that missed a member, and a wrong verdict of a complete one fails at once. It no longer notices an incomplete first survey. |
| `TestChangesAreSavedWithoutSpaceForABase` (ed0bbcd5) | **Weaker; restored.** It now requires exactly the writes of one compaction. |
| `executeCommand` adds `--retry-timeout=0` | As strict as at 216cdb68. The list lacks only `receipt create`, which no test there runs. The `export` that `output_test.go` starts itself has the default. |
| `TestCatchUpBehindItsOwnQueueRepeatsFewQueries` allows 1% in place of none (f98eaa0d) | **Weaker; not restored.** The limit of this new test was raised after it had failed, and the repetitions have no known cause. Seeds 4 and 6 of the first 8 exceed even 1%, with 9 of 806 and 11 of 866. Its mutation repeats 58 of 913 and does not vote. |
| `TestRequestWindow` became `TestAdaptiveLimit` | **Weaker; restored** by `TestLargeRequestsTakeMoreSlots`. The test and its mutation no longer covered the conversion of queries to slots. |
| `TestAdmissionWindow` became `TestComparisonsFollowTheLoad` | **Weaker; restored** by `TestCompleteCellsAreAdmittedLast`. It no longer covered the rank of a cell's state. |
| `TestSlotPoolServesTheLowestRankFirst` became `TestLowestRankIsAdmittedFirst` | **Weaker; restored.** It no longer required that exactly one slot is free afterwards. |
| `dialneighbors_test.go` expects 6 members on each side, not 7 (682ca491) | As strict for the intended change: the 7th shares no group. |
| The tests of the retry budget, of yielding and of pruning; the other retargeted mutations | As strict: only names and set-up differ. |
| `TestSteadyFailuresCostFewProbesAndHideNoOutage` allows 5 probes a round, not 14 | Stricter. The bound in `recovery_test.go` has its former value. |
| `TestOrdinaryStallsDoNotMakeANodeCritical` has rounds of 15 s, not 5 s | Changed by this judge with [its fix](survey-thresholds.md#a-nodes-own-verdict), and not checked by another. The cases and durations are the same, and it also detects a count of rounds. |

A second model has read 50fea5a6, which times a stall by the clock, and found no fault. Its test is stricter: with rounds of 15 s it also fails if rounds are counted.
