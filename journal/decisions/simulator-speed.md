# The CPU cost of a simulator seed

## Problem

100,000 seeds on 32 rings took 3 to 4.5 CPU seconds each, and the machines for the campaign allowed 1.2. The aim was 0.7 s, and 0.15 s on one ring, with the same scenarios and checks. **Both are missed.**

The simulator itself was not the cost: its scheduler, network and checks took under a tenth on 32 rings. A seed has about 10,000 comparisons of cells, with 75,000 queries, all in the daemon's code.

## Changes

CPU seconds per seed, for seeds 1 to 24 on 32 rings and 1 to 150 on one, with `GOMAXPROCS=1`. The machine had a load average of 100 to 500, and the same work varied by up to 12%.
Each row includes those above it. The changes within a row were not timed apart; a percentage is that part's share of the profile before the change, on 32 rings unless stated.

| Change | 32 rings | 1 ring |
| --- | --- | --- |
| Before (6ac09d0) | 2.73 | 0.39 |
| Headers encoded and decoded from a cached layout (17%); keys compared by words (6%); groups of cells (8%) and panels (6% on one ring) cached in the view; a segment scan that skips zeros (14% on one ring); a 4-ary timer heap | 1.94 | 0.25 |
| Fewer allocations per comparison (1 GB per seed at first, then 0.6); members ranked by prefix; fewer collections | 1.49 | 0.22 |
| No hash of the group per reply (3%), no sort of a join's pieces per event, a direct complement (59087d1) | 1.32 | 0.21 |

Side by side on 48 seeds, the last row is 1.9 times as fast as the first.

The sum of the trace hashes showed that the last two rows change no behavior. The second changed 5 of 150 seeds, all with malformed messages, because the decoder now refuses more, such as a null for an integer.

Later changes of the protocol made a seed dearer again. Evaluating a verdict had grown to 24% of 72 seeds: it merged all reports into new lists, and hashed two identities for every distance.
Merging in place, comparing prefixes, and searching for a faulty quorum only when that decides the outcome cut it to 14%, with equal traces.

| 15cf4af, seeds from 1,001, load average above 800 | Seeds | Steps per seed | CPU seconds per seed |
| --- | --- | --- | --- |
| 32 rings | 200 | 179,000 | 2.5 |
| 1 ring | 400 | 51,000 | 0.35 |

**24 seeds were too few for the mean.** A seed that replaces every member takes 12 to 20 s. Three of those were about 30% of 72 seeds.

## Tried and not kept

Side by side, on 40 seeds with 32 rings.

| Option | Result |
| --- | --- |
| Profile-guided optimization | 4 to 6% slower, and a minute to build |
| `GOGC=off` with a memory limit of 400 MiB, against `GOGC=800` | 5% faster on most seeds, but up to 8% slower on those with a live heap of 100 to 170 MB, and a larger one would thrash |
| `GOGC` of 100 to 400, to keep the heap in the cache (6 seeds) | 16 to 68% slower |
| Huge pages for the heap | 7% less user time, most of which returned as system time |
| `GOEXPERIMENT=sizespecializedmalloc` | No difference |

Not built: a packed encoding by hand for summaries alone. Every new field would have to remember it, while one codec for all headers is tested against the CBOR library.

## What remains

The profile is flat: allocation 16%, verdicts 14%, the codec 11%, answers to queries 11%, and views, ledger updates and the repair pass about 4% each. A large gain needs fewer queries, which is a change of the protocol.
