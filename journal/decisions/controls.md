# Controls: the three known failures

Each switch is meant to bring back one known failure, to show that the benchmarks can see it. Commit d29c460 on a dedicated 32-core VM, **one run each**:

```sh
fenwick bench reclaim --records 60000 --baseline 1s --timeout 12s --tuning prune.serial_audits=true    # likewise the others
```

| Benchmark | Tuning | Time to reclaim, s | Read p99, ms | Failure visible |
| --- | --- | --- | --- | --- |
| `reclaim` | Default | 2.40 | 15.8 (void) | |
| `reclaim` | `prune.serial_audits=true` | Not finished at the timeout of 12 s | 6.8 | Yes |
| `reclaim` | `background.unthrottled=true` | 1.68 | 75.6 (void) | Yes |
| `starvation` | Default | 5.24 | 10.7 (void) | |
| `starvation` | `prune.fixed_order=true` | 4.90 | 7.2 | **No** |

- **Serial audits** wait up to 30 s for a paused member. At the timeout `node-1` still had 2,842 surplus records.
- **Unthrottled** work saves 30% of the time and multiplies read p99 by 4.8. At full size it gave 24 to 34 ms ([background-rate.md](background-rate.md)).
- **A fixed order alone did not starve anything**, also not with instant activation. The blocked cell has 20,000 extra records, so its newcomers finish last, and the other surplus is gone before that cell becomes surplus.
  So the plain benchmark is a weak test of starvation. `--hold-pruning` starts the audits only after the hand-off, and shows the failure (0aab9d8, shared machine, one run each):

| `starvation --hold-pruning --records 60000 --baseline 1s --timeout 15s` | Time to reclaim, s | Read p99, ms |
| --- | --- | --- |
| Default | 2.71 | 10.9 (void) |
| `prune.fixed_order=true` | Not finished at the timeout: one node had 24,207 surplus records behind its blocked cell | |

Both default runs of the first table were void by read p99 too. A wave this short consists mostly of the newcomers' start, where the slow reads concentrate.

## From switches to overlays

The two switches put benchmark code into the pruner; 5cea164 is the last commit that has them. They are now edits in `test/mutation/control_test.go`, built with `go build -overlay`.
With 30,000 records on 8 cores, one run each, `reclaim` took 2.0 s and `starvation --hold-pruning` 2.9 s. The serial and the fixed-order build had not finished them after 15 s.

## Commands

The control for `starvation` needs `--hold-pruning`, so that all surplus competes at once:

```sh
go test ./test/mutation -run TestControls -control-dir "$PWD"   # builds fenwick-fixed-order and fenwick-serial-audits
fenwick bench starvation --hold-pruning --records 60000 --baseline 1s --timeout 15s --binary ./fenwick-fixed-order   # times out
```
