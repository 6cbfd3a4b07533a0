# Pruning beside busy loops is slower than at 91e15c3b (open)

- **Found by** a model that did not write the code, with `pruning_beside_busy_loops.py`: 4 nodes join 12 with 30,000 records and `hour` = 2m, all on one core with 3 busy loops.
- **How it shows.** Both builds miss the 60 s of P6, but the newer one by more, and more of its leases lapse. It takes 36 s without the busy loops, and 85 s with `hour` = 1h, far within that deadline.

| Build | Surplus after 100 s | Lapsed leases |
| --- | --- | --- |
| 91e15c3b | 0; 0; 12,390; 11,644 | 0; 0; 3; 1 |
| ea615169 | 25,019; 14,955; 45,930; 44,866 | 3; 4; 9; 10 |

**The cause is unknown.** The suspect was the [wait for the processor](k131-background-work-keeps-the-processor.md) of up to 1 s, against a proof lifetime of 2 s. Single runs on a heavily loaded machine do not confirm that:

| Build | Surplus after 100 s | Lapsed leases |
| --- | --- | --- |
| 0777f5fc | 54,118 | 2 |
| The same without the governor's meter, so without those waits | 52,760 | 2 |
| The same with waits of at most 200 ms for jobs and 50 ms for handlers | 56,592 | 2 |
| 675e8f9a | 54,140 | 1 |
| 15b0b14a, before the changes to small audits | 56,392 | 7 |
| 91e15c3b | 41,377 | 0 |

Hardly any audit succeeded in these runs, so they cannot rank the builds. Nothing was undone: no removal showed a gain, and the waits protect reads at any `hour`. The next step is to repeat them on an idle machine.
No test shows it, because it needs the kernel's scheduler, and the simulator's runtime has no meter.
