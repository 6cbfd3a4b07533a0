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
