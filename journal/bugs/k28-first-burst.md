# K28: the first burst of comparisons, and full rounds of heartbeats

- **Found by** CI. One more random draw at the store's start changed the simulator's traces, and `TestOverloadEndsAfterAPause` failed. It had passed by its seed: 5 of 12 seeds failed.
- **Cause.** After the evictions, all nodes sent their queries at once. The queue was 3.5 s long while the measured congestion was 8 ms, and every lease lapsed.
  Later, each reply that followed the end of its round counted as silence. So every round went to the whole panel, which took up to 87% of the processor and kept the replies late.
- **Fix.** A window on the members with an unanswered query starts small, and grows only while replies wait for under 1/16 of a lease. A member with a late, healthy reply is not silent.
- **Tests.** `TestLateSummariesLimitTheUnansweredRequests`, `TestRequestWindow` and `TestLateRepliesDoNotMakeEveryRoundFull`; a mutation fails each. `TestOverloadEndsAfterAPause` now runs 4 seeds, which can all pass without the window.
- **Cost.** With a lease of seconds, a comparison with hundreds of members takes a few more round trips. A read that asks for former holders no longer shares those requests.

## Measured

Seeds in which all 32 simulated members voted within 120 s, with the campaign's build. The two rows used different seeds.

| Processor time per packet | 700 µs | 850 µs | 950 µs |
| --- | --- | --- | --- |
| Before | 9 of 12 | 2 of 12 | 1 of 12 |
| After | 24 of 24 | 20 of 24 | 10 of 24 |

**No gain is shown on real processes, so [K28](k28-overload-sustains-itself.md) stays open.** The pause of 24 of 160 nodes on 2 cores ran on a machine with other load.

| Binary | Seconds until all vote | Lapses of members without a fault |
| --- | --- | --- |
| Before | 75, 162, over 186, over 192 | 53, 163, 192, 317 |
| After | 160, 173, over 195 | 132, 121, 141 |
| A prototype of both changes, with a longer wait in partial rounds | 106, 120 | 56, 62 |
| A prototype of the window alone | 74, 140, over 187 | 31, 146, 150 |

## What did not work

- Sending no query to a stalled member: fewer seeds recovered, with and without the window.
- A window of 1 or 2, or a bound of 1/32 of a lease: the recovery was no faster.
- Counting late replies without the window: 9 of 12 at 700 µs.
- Sizing the first window by each member's idle round trip, which rises during a congestion: 23 of 24 at 700 µs, and 15 at 850.
