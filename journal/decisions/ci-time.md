# Where the time of CI goes

## Problem

`.ci/run` took 1,500 s on 32 cores, against an aim of 1,200. The mutations took 9 to 10 minutes of that, and the store's tests under the race detector 370 s. No test or mutation was to be dropped or weakened.

## Causes and changes

Times are of one core of a busy machine.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| Each of about 1,200 mutations recompiled its package and those that import it, and linked twice. | Those that change only function bodies share one build. Each mutated function is appended under a new name, and the original calls it if an environment variable selects that mutation. The other 25 are built as before. | 15 s to build a mutation of `membership` for the simulator | No build; a detector and its control take 2 to 4 s on average |
| 17 mutations ran all of `TestVerifyNotarizedLog`, which starts the Python verifier for each case. `-failfast` stops no parallel subtest. | Their detector skips those subtests, which no mutation of Go code can change. | | |
| `TestEveryHistory` spent 91% of its time in `fmt`, to describe each state. It is also the control of 15 mutations. | It hashes a binary encoding of the same fields. The numbers of states at depths 4 and 5 are unchanged. | 131 s for the package, on 2 busy cores | 7 s |
| The store's slowest tests ran one after another, although each has its own virtual clock and filesystem. Five took 14 to 55 s each under the race detector. | They are parallel. Those on real filesystems are unchanged. | | |
| The simulator's checks read and hashed a whole store after each fsync, which took 28% of the package's time. | They reuse the last listing if no store file but `ends` has other blocks. In 150 seeds, all 26,077 reused listings equalled a new one. | 59 s for `TestStepsBackEndOnceTheQuorumIsRestored` | 27 s |

A mutation in the shared build runs the same source text as in a build of its own. Its control is that binary with no mutation selected, so the two differ in nothing else.
The cost: one replacement that does not compile fails every selected mutation, with the compiler's error at its line.

## The README's command on 2 cores

It passed at 702b80dc in 35 minutes, beside other load. The timeout of 30 minutes is for each package. These took over 20 s, before the changes above:

| Package | Seconds |
| --- | --- |
| `testing/sim` | 1,521 |
| `test/cluster`, `lab/bench`, `test/nat`, `test/faults` | 387, 280, 152, 59 |
| `rules/cleanstop`, `rules/voting`, `rules/retirement` | 131, 52, 23 |
| `storage/prunelog`, `storage/store` | 106, 103 |
| `protocol/membership`, `protocol/metering`, `testing/checker` | 37, 21, 21 |

## Not done

- Ed25519 verification takes 11% of the simulator's time. A cache for it would need a hook in the product.
- Compiling without DWARF, or with a lazier collector, would save only a part of each build.
- The stages do not overlap, and the benchmarks' smoke tests stay serial, because tests on real processes need the cores.
