# K72: churn on 1,000 nodes, and on few cores (open)

Found by the benchmarks of 1c66dc2: none of 3 runs of `bench churn` on 1,000 nodes was valid, and `stale-founder` on 2 or 3 cores missed P6 and P7.

The likely cause is [K28](k28-overload-sustains-itself.md), which is only partly fixed. `TestOverloadOfABusyProcessorEndsInTime` is the expected-to-fail test of the shared cause. One run of each case after those fixes:

| Case | Result |
| --- | --- |
| `stale-founder` on 2 cores | P1 to P5 held. P6 and P7 were violated 40 s after the last fault, and possible-loss alarms were raised. About 20 leases lapsed in 99 starts, so the joins and leaves are slow, not repeated. The final restart took over 90 s, for an unknown reason. |
| On 3 cores, stopped before the verdicts | Not converged after 30 s: a rewrite was pending. With f30fe8d a node did not vote. |
| An even split of 160 idle nodes on 2 cores, for 35 s | All voted within 10 s of the heal, and within 21 s with f30fe8d. The reported stall had load and delayed links, and was not reproduced. |
| `bench churn --records 40000 --idle 0 --duration 45s` on 1,000 nodes and 32 cores, 3 runs that alternated with 42cce5c | At 6aa622b all 3 stopped reporting about 25 s after the faults began, with every core busy, and were killed after 8 minutes. So no record was read back. 42cce5c ended that way once, did not converge once, and finished once with every record, void by its read p99 of 271 ms. |
| 200 emulated nodes | Not repeated |
