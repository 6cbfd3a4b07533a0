# K28: an overload sustained itself (partly fixed)

- **Found by** a tester, a model that did not write the code, at 42cce5c.
- **Symptom.** After a pause of 15% of 160 nodes on 2 cores, with no requests, 32 rings needed over 2 minutes to vote again.

## Causes

The CPU profile is flat: handshakes do not show, and merging records takes 4 to 5%. Counting the requests of real processes by caller showed what grows with the overload. An idle network sends about 1,000 a second.

| Work | Requests a second | Why it grows | Fix |
| --- | --- | --- | --- |
| Attempts to evict | Up to 4,500, 55 s after the pause | A member whose replies are late seems silent, and each of its 18 monitors sends over 30 requests per attempt | The random delay of an attempt grows with the congestion |
| Health probes | 1,100, against 145 | Each timeout causes follow-ups | Fewer in a round |
| The periodic check | 1,700 queries | A starved process takes itself for paused, and a check asks every follower that is catching up | It waits |
| Relays of records | 400 to 800 | Each step of a join is a record | Longer intervals |
| Pings and heartbeats without a lease | | Their timeouts are shorter than the queue | Timeouts and retries grow with the congestion. A timeout counts as a late reply if the peer's own request has arrived meanwhile. |

## Measured

160 processes on 2 cores, 24 of them paused for 35 s, on tmpfs, three networks at a time on a machine with other load. The time is until all are active and vote; 120 s are allowed.

| Binary | Seconds | Lapses of members without a fault | Runs that evicted such a member |
| --- | --- | --- | --- |
| f30fe8d, with only the last fix of the table | 121, over 187, over 186 | 255, 342, 402 | 1 of 3 |
| With all five, and other changes of that hour | 103, 122, 175 | 151, 207, 346 | 0 of 3 |

One run without the last fix had 8 assumed evictions and evicted a running member, so that fix stays. Its gain on real processes is not shown.
With one seed, the simulated processor then recovered at up to 850 µs per packet, and before at 600. [Other seeds did not](k28-first-burst.md).

## Still open

- **The first burst.** The evictions of the paused members fall within seconds, before any congestion is measured. About 130 leases lapse during the pause, as before, and each lapse needs a catch-up of every ring. The activations of the returners can cause a second wave.
- **The total work.** [A window and fewer full rounds](k28-first-burst.md) keep the simulated network stable, but where idle heartbeats take much of the processor, the catch-ups need over 120 s. `TestOverloadOfABusyProcessorEndsInTime` is expected to fail.
- **One filesystem for all nodes.** With two or three such networks on one ext4, hundreds of starved threads waited for its journal. Fsyncs took over 20 s, so nodes reported failed disks until that ended.

## What did not work

Each was tried in one to three real runs.

- Limiting the rate of catch-up comparisons. Fewer leases lapsed, but 80 nodes needed over 120 s instead of 91.
- Keeping evictions 1 s apart: the first ones still fell together.
- Longer pauses between the comparisons of complete cells, or between small audits: no clear gain.
- A longer wait in the full rounds of a node with a lease: five times as many lapses. A window of 16 for complete cells: no change.

## Tests

`TestSlowRepliesCauseFewEvictionAttempts`, `TestCongestionLimitsFollowUpProbes`, `TestPeriodicCheckWaitsForACongestion`, `TestOverloadEndsAfterAPause`. The longer relay interval has no test of its own.

## Cost

With a congestion of *c*, an eviction comes about 14*c* later, a missed write without a hint is found up to 4 minutes later, and the status learns of failed neighbors more slowly.
Background work notices a stalled peer up to 20 s later. After a cut in one direction, which looks like a congestion, a lease can start up to 20 s later.

The remaining causes, and their fixes, are in [wide-overload.md](../decisions/wide-overload.md).
