# The baseline

The baseline is the first commit at which `fenwick bench reclaim` completes validly: **beaaf46**, tagged `baseline`. It is also the first on which the benchmark runs.
It is valid only at a reduced size, `--records 100000 --baseline 3s`, in 2 of 3 runs. At full size it completes and passes every check but the read p99 bound of 10 ms.

```sh
git worktree add ../baseline baseline && (cd ../baseline && go build ./cmd/fenwick)
fenwick bench reclaim --dir /var/tmp --binary ../baseline/fenwick
```

All runs are on a dedicated 32-core VM, with the newer commit's load generator. The rows of one series alternated. A run with a p99 over 10 ms is void.

| Series | Records | Commit | Time to reclaim, s | Read p99, ms | Valid |
| --- | --- | --- | --- | --- | --- |
| 1 | 300,000 | beaaf46 | 14.00, 10.20, 11.37 | 11.8, 10.2, 12.2 | 0 of 3 |
| 1 | 300,000 | e762fc8 | 6.94, 6.14, 6.21 | 7.9, 9.0, 7.9 | 3 of 3 |
| 1 | 300,000 | e762fc8, `--paused 0` | 6.45, 6.85, 6.98 | 9.3, 9.97, 9.1 | 3 of 3 |
| 2 | 100,000 | beaaf46 | 8.03, 8.36, 6.22 | 10.2, 9.7, 8.8 | 2 of 3 |
| 2 | 100,000 | 968f7a7 | 2.77, 5.67, 2.82 | 9.9, 7.4, 8.3 | 3 of 3 |
| 2 | 300,000 | 968f7a7 | 7.07, 6.84, 6.63 | 9.4, 8.3, 10.2 | 2 of 3 |
| 3 | 300,000 | d29c460 | 7.76, 7.59, 7.02 | 11.2, 11.9, 9.9 | 1 of 3 |

In series 1 the baseline's medians were 7.66 s of hand-off, 3.25 s of pruning after it, 4,540 deletions per CPU-second and 8.8 times the roofline; e762fc8 had 5.93 s, 0.49 s, 6,330 and 5.2.

Two earlier single runs at full size: beaaf46 took 8.27 s and was void at 11.4 ms; ffe8335, the next change of the main job, was valid at 10.13 s with `--baseline 3s`.
So the baseline varies from 8.3 to 14 s, and its ratio is approximate.

The last three commits did not alternate with each other. The VM's processors waited for the host's for 49 to 85 s per run in series 3, about 5 s per run of e762fc8, and 104 s in the baseline's slowest run.
968f7a7 holds a take-over back until the previous piece is pruned, and d29c460 raises the budget's floor from 2 to 24 MiB/s. Either may have cost time or latency; alternating e762fc8 with d29c460 would show it.
