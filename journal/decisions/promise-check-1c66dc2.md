# An independent check of the promises at 1c66dc2

After [the previous check](independent-check.md), 92 commits narrowed rule 2, let late replies extend a lease, cached the clock, computed views outside the mutex, and added congestion control,
prepared digests, a second hash kernel and parallel connections. A model that wrote none of them read the safety-relevant ones against P1 to P7 and the exclusion rule, judged the changed tests, and then ran the checker on the final commit.

## Three ways to a wrong 404

The argument for the narrower rule 2 assumes that a group contains every member that is nearer than one of its own. That holds only if nobody forgets a change of the group. Members answered comparisons in views that they had not saved,
so a power loss could undo a change on one side of a partition. Three new members and 2 old ones then voted absent, while the other 5 old members saved the record.

| Forgotten change | Runs with a wrong 404 before the fix | Fix |
| --- | --- | --- |
| 3 take-overs | 8 of 8; 5 of 8 at 6ac09d0 | 707a91b: [no complete comparison before the confirmation](unconfirmed-comparison.md) |
| 3 leaves | 4 of 4 | b88bc2b: [a leave is saved first](durable-exits.md) |
| 3 evictions | 2 of 2 | f363feb: a source saves its evictions first |

I suspected the new rule, but the fault was older. In the variant that reads after the partition has healed, 1 of 4 seeds failed at 6ac09d0 and 4 of 4 afterwards, so the rule probably widened it.
My first script for evictions passed, because it left the successors on the wrong side of the partition. With the fixes, all 48 runs of `forgottenview_test.go` on 8 seeds pass.

Reading found no way to a premature deletion, a false receipt or proof, or a lost record:

| Change | Why it is safe |
| --- | --- |
| Late heartbeat replies | The lease still ends a lease duration after the round was sent, and a late reply starts none. |
| Cached clock offset | A suspend advances the wall clock, which ends the cache. It would take a backward step of the same length, within 10 ms, to hide one. |
| Views outside the mutex | A save publishes the pending view first, and a view is applied only over the one that it was computed from. |
| Digests during a hand-off | Only the pruner's are early. The nonce is first sent after the audit's registration, and serves one audit. |
| Holes during a sort | They are punched only where a tombstone is durable. |
| Shared range sets | The only callers that modify a set in place have built it themselves. |

A build with the race detector ran `short` with full-size records over the lossy links below, shortly before the final commit, and reported no race.

## Changes to existing tests

| Test | Change | Verdict |
| --- | --- | --- |
| Simulator: `logged-first` (7319790) | Excuses one discard after a fault has destroyed the other copy | Looser. Accepted: no check of a file can be atomic with the tombstone. It is counted, and two mutations show that other discards still fail. |
| Simulator: `convergence` (7319790) | Allows a damaged last copy of a failed write | Looser. Accepted: P4 forbids its deletion. It compares counts and not keys, so such a record can also hide another damaged one on that node. |
| Simulator: `not-found` | Also counts a liar that entered the group after the write | Looser, and changed after a seed failed. Accepted: the threat model already counted a liar among the 2 members without a record. |
| Simulated disk (e223565) | A crash no longer leaves more bytes allocated than the disk has | Milder, and changed after a seed failed. Accepted: the old state is impossible, and no check changed. |
| `TestOnlyALargeCatchUpStepsBack` (0a87434) | A link with a finite buffer, after 7 of 8 seeds failed | The same assertions on an easier workload. Behind an unbounded queue that its probes overtake, the downloader still repeats requests for minutes. |
| Wave benchmarks (33bd9fb) | Blocked surplus comes from the node's status | Slightly looser. Accepted: only cells inside the benchmark's own blocked range count. |
| Allocated bytes in benchmarks (dbddd8d) | Adds the uploads in progress | Looser by a figure of the node. Accepted: the checker's bound is unchanged. |
| `TestLargeRead`, the upload table, the capacity model, gaps of evicted members | Other expected values | As strict: they follow intended changes. |
| Hash and wire tests; the faults that wait for a pruner | Every subset of kernels; comparison with the library; a second attempt | Stricter |

## Runs

One run each. The scenarios ran five at a time on 8 cores. [promises.md](../../docs/promises.md#results) has the counts of requests.

| Run | Passed | Slowest convergence |
| --- | --- | --- |
| 32 rings, small records | 28 of 28 | 27 s of 30 (`lost-group`) |
| 32 rings, full-size | 28 of 28 | 21 s |
| 1 ring, small and full-size, with the upgrades from edc7aa7 | 60 of 60 | 19 s |
| The soak on 32 rings, and on 1 | 2 of 2 | 20 s and 11 s of 60 |
| Reproductions of the first release's faults; `fenwick demo` | 10 scripts, 7 Go tests and the demo | |

`stale-founder`, which collapsed at 8a09f1b, converged in 4 and 5 s on 32 rings. Two of the Go reproductions keep their earlier adaptations, to the `saved` field and to a message's layout.
Of 46,787 writes in each soak, 14 and 6 failed although at most 2 of the group were down, which no promise forbids.

The faults that wait for a pruner still miss on 32 rings: 6 times in the scenarios, and 23 times in the soak, where `kill-pruner` and `pause-pruner` caught none. On 1 ring they missed 3 times in all.

### Slow and lossy links

The development kernel has no `netem`. In a network namespace, `tc` redirected the peer ports through a TAP device, where a program delayed each packet by 40 ms and dropped 1%. The MTU was 1,500, and the networks had 32 rings.

| Scenario | Full-size, one queue, 5 shared cores | Full-size, 4 queues, 8 cores | Small, 4 queues, 5 shared cores |
| --- | --- | --- | --- |
| `short`, `two-down`, `dead-devices`, `damaged-bytes` | Passed | | |
| `partitions` | **P6, P7** | Converged in 21 s | 27 s |
| `adjacent-churn` | **P6, P7** | 18 s | 11 s |
| `lost-files` | **P2 (1,757 reads), P6, P7** | 11 s | 14 s |
| `crash-in-commit` | **P2 (870 reads), P6, P7** | 10 s | 4 s |

I first blamed `partitions` on round trips alone: a rejoin took over 20 s, longer than the gaps between its faults, so 13 of 24 members were rejoining at the end.
The other three had round trips of 300 to 1,200 ms. The first emulator averaged about 20,000 packets per second for the whole network, and the second one carried peaks of 64,000 to 88,000.
So the failed runs most likely had one overloaded link with a deep queue. The repetition changed both the emulator and the machine, and does not separate the two.

They still show what such an overload does. In the last two, no node voted for 40 to 60 s, and reads failed with 5xx or 429. P1, P3, P4 and P5 held. All four histories were judged again with every violation listed:
each one of P7 was a member that did not vote or had not finished a repair, and none was a vote before a catch-up.

### Power losses

The method is that of [power-loss.md](power-loss.md#migration-and-32-rings), with one network on 32 rings and one that edc7aa7 had created. The unsynced control file was empty after each loss.

| Loss | Network of edc7aa7 | Its stores in format 1 afterwards | Network with 32 rings |
| --- | --- | --- | --- |
| 1 | In its first start after the upgrade | 8 of 15 | Pruning and uploads, after 3 joins |
| 2 | In its second start, some nodes during the sort | 3 | The same |
| 3 | Pruning and uploads, after 3 joins | 0 | The same |

The second loss came about a minute after the nodes were frozen, and a further one followed it while no node ran. Before each restart, every acknowledged or earlier listed copy was present or had a logged deletion, and all logs verified.
No record had fewer than 7 copies. Of 45,820 logged deletions, 193 had no outcome. At the end all 13,291 records were readable and had 7 provers.
