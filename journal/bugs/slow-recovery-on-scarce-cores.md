# A network on too few cores recovers slowly from many evictions

**Open, and a regression.** Found by a model that did not write the code, when it reran `eviction_storm.py` at 870c601a. The script pauses 24 of 160 nodes on 2 cores until they are evicted, with `hour` = 1m, and expects all to vote 120 s after they resume. Every record was read back in the runs that it reported.

Six builds ran side by side on one VM, each on its own cores and tmpfs, three times. Each cell has the seconds until all voted, or the voters of 160 after 120 to 135 s, and in parentheses the lapsed leases of other members 15 s after the pause.

| Seconds that the VM's cores waited for the host | 54 | 412 | 866 |
| --- | --- | --- | --- |
| aa26e3ce | 64 (139) | 114 (230) | 147 vote (233) |
| 91e15c3b | 54 (24) | 36 (49) | 127 (246) |
| c80ea2a7 | 60 (46) | 79 (100) | 128 (166) |
| 702b80dc | 87 (144) | 126 (206) | 38 vote (265) |
| d17ef332 | **129** (252) | **90 vote** (280) | **62 vote** (274) |
| The same without the [processor's window](k131-background-work-keeps-the-processor.md) | 105 (317) | 125 (271) | 118 vote (224) |

So it came after c80ea2a7. The cause is not known.

- **The work is nearly the same.** On 4 cores, where no other lease lapses, the pause and the 27 s after it took 133 CPU-seconds at 5b2281b8, against 125 at c80ea2a7, in one run each. Only the newer build makes 3,800 calls of `get_missed_removals`.
- **The profile is flat.** Checkpoints take 12% of the samples, against 10%; requests of peers 15%, and comparisons 7%. No change was tried.
- **A guess, not shown.** Evictions no longer wait for silent panels, so the same work arrives sooner. A lease lasts 5 s here, and each lapse adds comparisons.

Those fixes stay, because they also keep an eviction from overtaking a lease. With the real `hour` a lease lasts 5 minutes; that was not run.
`outage_after_old_departure.py` shows the same on one core: its alarm lasts 2.2 scaled hours against 1.3, in one run each.
