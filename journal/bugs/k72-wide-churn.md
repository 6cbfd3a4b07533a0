# K72: churn on 1,000 nodes, and on few cores (open)

Found by the benchmarks of 1c66dc2: none of 3 runs of `bench churn` on 1,000 nodes was valid, and `stale-founder` on 2 or 3 cores missed P6 and P7.

The likely cause is [K28](k28-overload-sustains-itself.md), whose [later fixes](../decisions/wide-overload.md) let 1,000 nodes finish, though void by read latency. One run of each case after its first fixes:

| Case | Result |
| --- | --- |
| `stale-founder` on 2 cores | P1 to P5 held. P6 and P7 were violated 40 s after the last fault, and possible-loss alarms were raised. About 20 leases lapsed in 99 starts, so the joins and leaves are slow, not repeated. The final restart took over 90 s, for an unknown reason. |
| On 3 cores, stopped before the verdicts | Not converged after 30 s: a rewrite was pending. With f30fe8d a node did not vote. |
| An even split of 160 idle nodes on 2 cores, for 35 s | All voted within 10 s of the heal, and within 21 s with f30fe8d. The reported stall had load and delayed links, and was not reproduced. |
| `bench churn --records 40000 --idle 0 --duration 45s` on 1,000 nodes and 32 cores, 3 runs that alternated with 42cce5c | At 6aa622b all 3 stopped reporting about 25 s after the faults began, with every core busy, and were killed after 8 minutes. So no record was read back. 42cce5c ended that way once, did not converge once, and finished once with every record, void by its read p99 of 271 ms. |
| 200 emulated nodes | Not repeated |

## On fewer cores

Real processes on tmpfs with request counters, one run each, on a machine with other load. Rates are scaled with the node count.

| Run | Result |
| --- | --- |
| 344 nodes on 11 cores, as many per core as above, on ext4 in memory | Finished in 156 s with every record. 9.6 cores, and a read p99 of 527 ms |
| 440 nodes on 11 cores, `--churn 0.1` | Saturated, and finished in 301 s. The last join ended 100 s after the faults |
| 1,000 nodes on 11 cores with `hour` = 6m, and on about 18 cores | The start had not finished after 11 and 5 minutes. In the latter, 1,000 processes acquired 4,831 leases, and each lapse restarted a catch-up |

The benchmark prints its progress every 20 s, and nothing while it waits for restarted and new nodes to answer. So its silence after 25 s does not date a collapse.

**One feedback is fixed.** A queue of over 30 ms made near holders seem distant, so each read also asked 6 of them for a first part, in vain for a small record.
On 440 nodes those were up to 3,000 of 20,000 requests a second. A congested node now sends none, and another run had at most 400. That run got only 8 to 10 cores, and was stopped unfinished after 340 s.
`TestCongestedReadRequestsNoFirstParts` shows the rule. The cost is one more round trip for a large read during a congestion.

**What remains.** The profile is flat, at 0.5 to 1 ms of CPU per request. In the starts of 1,000 nodes, the collector took 22 to 30% and handshakes 12 to 19%.
A join needs about 2 s of CPU, and a saturated machine gives the newcomer 3 to 4% of a core. Its first round trips already include that wait, so it measures no congestion,
starts hundreds of comparisons, takes its peers for stalled and loses its lease.

None of these was kept:

| Attempt | Result |
| --- | --- |
| The Go scheduler's latency as a congestion, and a longer wait for stalled peers while it is high | The most promising. A starved newcomer had no lapse instead of 2, 440 nodes started in 85 s instead of 106, and the pause of 160 nodes ended in 135 s instead of over 152. The churn took as long, and the start on 18 cores above had this change. |
| Also spacing comparisons by that latency | No gain in 3 runs |
| Starting dials no faster than the process runs | Newcomers stayed unconnected to many neighbors for over a minute |
| Rounds of 7 or 8 heartbeats during a congestion, with a full one after every 3 to 7 | The simulated processor recovered at 3 to 6 of 8 packet costs from 800 to 1,000 µs, against 4. Some settings pass the expected-to-fail test by chance. |
| At most 16 to 64 comparisons at a time, even without congestion | It recovered at 0 to 4 of the 8 |
| Planning parts by the idle round trip | Uploads behind a full router queue were slower, and 3 of 4 failed |
