# Large reads got 429 on idle links while disks were slow or hung

- **Found** while fixing [the same mistake in small requests](disk-latency-as-a-full-link.md) and [hung disks under uploads](hung-disks-block-other-groups.md).
- **Cause.** A large read held its turn on the downlink while the holders read, so the measured rate was 6 MiB per disk read.
  Reads from a hung holder also counted as a queue on the link, which delayed the repetition of their parts by up to 12 s, and so kept more of them in progress.
- **Fix.** A holder reports a slow read of a part. A read whose pending parts are mostly reported is suspended: it makes room for others, up to 3 s at the measured rate, and is no queueing delay while other parts arrive.
- **Test.** `TestLargeReadsFromSlowDisks`, `TestLargeReadsAvoidHungDisks`. On processes, with records of 1 MB:

| Fault | Before | With the fix |
| --- | --- | --- |
| 1 s per disk read, one burst | 114 of 125 served | 122 of 122, in 5 s |
| 2 s per disk read, one burst | 65 of 127 | 118 of 118, in 11 s |
| 3 of 14 disks hang, 20 or 30 reads/s | 429 in 2 of 6 runs, and the slowest read took 6 to 25 s | No failure in 8 runs, at most 2.1 s. In 4 of them no read took over 0.1 s, so they may not have asked a hung holder. |

- **Cost.** A timer for each part on its holder. Where the disks cannot serve a burst, the 429 comes after 14 s, against 1 to 9 s in the simulator before. On a full link with slow disks it comes up to 2.5 s later.
- **Rejected.** The room that suspended small reads make, 32 times the minimum. It admits 192 MiB before any rate is known, which then outlasts the timeouts.
