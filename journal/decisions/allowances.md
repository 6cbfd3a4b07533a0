# Allowances that were added after a failure

Nine times, a check was relaxed or skipped after it had failed. Each was read again against the promise that it checks.

| Origin | Allowance | Finding | Now |
| --- | --- | --- | --- |
| 316bfb9 | "Not found" is tolerated if a member lies and the honest holders are impaired | The check was wrong: the promises cover crashes, pauses and cuts, and a liar with 2 missed writes is 3 members without the record. But any lie excused every key of its round, and in `catch-up` every key for the rest of the run, uncounted. | A forged claim excuses only the keys that it covers. Counted. |
| ac88b1f | The scenario revokes lost members after a possible-loss alarm | The check was wrong: a node that cannot tell must not vote absent, and only the authority can end that. | Counted. |
| ac88b1f | Leavers' disks are not checked for freed space | It had been removed again before the release. | Checked. |
| ac88b1f | In the product: empty disks stop counting after 1.5 departure timeouts | Time is no evidence of where a record is. | Gone with the old rules for absent votes. |
| 84f9086 | An orphaned newcomer gets a new bootstrap peer | The check was wrong if the newcomer has no working address. But it also excused one that failed to use a working bootstrap peer. | That case fails. Counted. |
| 62a235a | An intent without an outcome covers a deletion after a disk fault | The check was wrong: P5 asks for the proofs first, and a power loss can cost the outcome. But such a deletion escaped every P4 check except the number of proofs. | The intent must satisfy P4. |
| 62a235a | 1/32 more allocated bytes | The check was wrong: dead bytes that share blocks with live ones cannot be returned without a rewrite, and the store documents this bound. Whole blocks of surplus are checked separately, with no slack. | Kept. |
| b0746b2 | A read is excused while 5 of the group that saved the record are down | Too wide. It excused a failure although 4 members that had proved the record were up, and a unit test required that. | Only if no known holder in the current group is up, and reported as unjudged. |
| fb1abf3 | The allocation bound is skipped if the nodes converged before the deadline | Wrong. That is every passing run, the skip was counted as a passed check, and the unit test's fixture was moved to the deadline so that it still passed. The cause was a kill during a rewrite. | Removed. The kill follows 3 s without a pending rewrite, and the fixture is back. |
| 92dff76 | 2 blocks per deleted large record in the benchmarks | The check was wrong: a block that also holds a live neighbour cannot be freed. The bound is also limited by the number of live records. | Kept. |
| Store model test | No space check without holes, or after a failed unlink | Both hid gaps in the store. | The first is fixed and removed. For the second, the store must keep the file's charge and retry the unlink. |
| Cached read test | Skipped where the kernel lacks the system call | | Deleted with that read path. |

## Other unjudged checks

- A benchmark compared a missing latency, NaN, with its bound, and was valid. It is now void.
- The checker counted a corrupted copy that was missing at the end as a passed check, and skipped all copy counts if one inventory was missing. Those facts are now reported as unjudged.
  A promise with more unjudged facts than judged ones fails the run, and so does an empty history.
- `catch-up` ignored an absent vote if a fault had destroyed the voter's copy since its start. No seed needed that, and it is removed.
- `convergence` allowed 2 minutes where 30 scaled minutes are less, uncounted.

With the stricter checker, `short`, `damaged-bytes`, `leave-to-newcomers`, `lost-group` and `rollback-majority` passed in one run each. `lost-group` had 172 unjudged facts
beside 10,631 checks of P2, and `short` 6 beside 7,446 of P7.

## Ceilings

An exact count for the 300 default seeds would fail at every commit, because any change of the code changes what each seed does. So each exemption has a rate somewhat above the measured one,
and the ceiling adds 4 standard deviations for the number of seeds. On 300 seeds that detects only a several-fold rise; a campaign's totals show a smaller one.

| Exemption | Seeds, of 6,400 at f47ad83 | Ceiling |
| --- | --- | --- |
| Revocation after an alarm | 156 (2.4%) | 3.7% |
| Forged receipt in a write quorum | 68 (1.1%) | 2% |
| Convergence after 30 scaled minutes | 12 (0.19%) | 0.4% |
| Absent vote after a forged claim | 1 | 0.1% |
| "Not found" after a forged claim; orphan | 0 | 0.02% each |

Revocations were 9 in 20,000 seeds at 0735c22. The rise is the price of never voting absent where a destroyed member and restarted ones could be a write quorum.

The ceiling on late convergence failed in that campaign, with 132 seeds. The count was wrong: 120 of them had waited for the scenario's own revocation, which comes after 80 s.
The time now runs from that revocation, and the ceiling went down from 0.6%. The other 12 took 30.3 to 37.8 s of 30, and 10 of them had damaged records.
