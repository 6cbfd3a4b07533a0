# Churn without enough CPU

## Problem

On 32 rings, `stale-founder` (40 to 60 processes, leases of 5 s, 20 joins and 24 leaves in 17 s) did not converge in 5 of 10 runs alone on 8 cores, and a restart of all nodes did not help.
The profile blamed the answers to comparisons, and in them the lists of former holders ([rings.md](rings.md#churn-without-enough-cpu)).

**Wrong guess: the cost of an answer.** With sorted lists, a faster codec and cached groups, the scenario collapsed on 3 cores as before, and the profile was flat.
Counting requests by method and comparisons by outcome, and logging each slow round of heartbeats, showed five cycles. Each hid the next.

| Cycle | Evidence |
| --- | --- |
| A change of the view starts hundreds of comparisons on every node. Heartbeats wait behind them, and each lapse starts hundreds more. With few complete members, each asks dozens of members instead of 6. | 249 leases for 99 starts |
| A catch-up counted any fetched byte as a second of fetching. Slow nodes stepped back to joining, which gave their ranges to the others. | So few stayed active that all 24 leaves were cancelled |
| Each of 200 blocked cells of a pruner polled its group on its own backoff, of at most 250 ms. | 8,000 of 14,000 requests a second |
| Each received record built a view under the mutex that heartbeats need. | Replies that had arrived after 0.4 s were counted after 4 s |
| Replies after one heartbeat interval, a quarter of a lease, were dropped. | Rounds that ended with 3 to 5 of 14 replies |

The lists of former holders are a symptom. Only a complete comparison shortens them, while each step of a join, each step back and each assumed eviction adds to them.

## Changes

One run per row on 3 cores, each with the changes above it. Other work shared the disk, and other changes landed in between, so only large differences mean anything.
Lapses are the lease acquisitions beyond the process starts. The first two rows cover a whole run, the others the 50 to 60 s from the joins on.

| Change | Lapses | Assumed evictions | Its own effect |
| --- | --- | --- | --- |
| Sorted lists of former holders | 150 | 147 | Merging fell from 4.2% to 2.6% of the profile |
| A window of 8 to 512 comparisons, halved when answers are late; one answer computed at a time | 33 | 4 | Answers fell from 21% to 4 to 13% |
| One request per member in flight; no step back for small differences; a departure compares only its cells | 13 | 0 | No step back, instead of 7 |
| 10 retries of audits per second and node | 7 | 0 | Half as many polls, but 7 times as many challenges, which timed out |
| One signal, the queueing delay of pings and heartbeats, for a wider window and for small audits | 50 | 17 | Requests of audits fell from 232,000 to 21,000. The wider window exposed the mutex. |
| Views outside the mutex; late replies extend a lease | 31 | 4 | |
| A save waits for the shared view instead of building one; `FindResponsibility` examines only margins | 1 | 0 | Views fell from 15% to 3.5% |
| A failed audit costs 10 retries, of 5 per second | | | Three networks on 8 cores: polls fell from 10,000 to 3,000 a second in one with a member down |
| Queries wait for the congestion; fewer exchanges of tables; a copy skips nearby members that cannot complete it | 3 | 0 | All 22 joins finished within 60 s, and none before. Exchanges fell from 16,000 to 6,700. |

`TestChurnOnASlowProcessorTakesBoundedWork` sends all packets of 16 simulated nodes through one queue, and adds up their cost. Before these changes it had not converged after 300 s of that processor's time.
It took 92 s without the last two rows, and takes 64 s with them.

## What did not work

- **A window that follows the comparisons' own latency.** It shrank to 8 and left the CPU to the audits, so 20 joins made no progress. A request then had about 2 queries. All work that can wait must yield to one signal.
- **A window and a gather delay three times as large.** A quarter fewer requests, but 60% more failed comparisons, because the view changed under them.
- **Slower retries of reads.** Reads of missing keys multiply by 10 while cells are incomplete. A delay did not visibly lower that, so clients' requests stay unpaced.
- **Runs on 5 cores.** The devnet gave its first 40 nodes a session each and all later ones one session together, so the kernel starved the newcomers. That was a fault of the devnet.

Refusing comparisons with "busy" was not built. A refusal costs about as much as a small answer, and fails a comparison whose other answers were paid for.

## Result

| Run | Result |
| --- | --- |
| `stale-founder` alone on 8 cores, f363feb | 6 of 6 passed, and converged in 4 to 5 s |
| All 30 scenarios with `-jobs 4` on 8 cores, f181c04 | Passed |
| On 3 cores, twice | Converged 48 s after the last fault, with 0 and 1 lapses. P6 allows 30 s. |
| Three at once on 8 cores | Converged in 48, 60 and 62 s, with 9 to 15 lapses |
| On 2 cores | 7 newcomers did not vote for 2 minutes. After 150 s no promise was violated on the disks, but rewrites remained. |

The last three rows ran on tmpfs, with a checker that waits 150 s. Three at once on a disk that other work also used had fsyncs of 0.2 to 5 s, against a proof lifetime of 2 s.
All active members voted again, but surplus remained 90 s after the last fault.

**Open: a possible-loss alarm can outlast the congestion.** In those runs it named the two destroyed founders, which had been evicted before the churn, and it had not cleared when they were stopped.
My reading, which I have not verified: nearby nodes still remember the eviction when leaves move them into the group. Founders that passed through the group without completing it are unverified since their start,
so rule 2 finds 5 faulty holders, and the evicted one blocks rule 3.

### A wide network

`bench churn --nodes 250 --records 10000 --read-rate 500 --upload-rate 125 --idle 0 --duration 45s` on 8 cores, once, with request counters and 58 profilers running:
5.4 node cores and a read p99 of 405 ms, or 677 ms with missing keys. The longer run in [many-neighbors.md](many-neighbors.md) had 5.7, 692 and 977. **The bound of 100 ms is still missed.**

Answers to comparisons now take 2.6% of the CPU time and views 2.3%. The largest parts are sending (15%), receiving (11%) and the scheduler (9%), so only fewer messages would help.
Of about 8,000 requests a second, 2,400 were for summaries, with 2 queries each. Heartbeats, reads, probes and writes were about 1,100 each.
Half of the comparisons were of complete cells, to resolve a former holder. Not tried: asking 3 members for those instead of 6.

## Cost

- A query that just misses a request to the same member waits for its reply, which is up to one more round trip.
- A node whose own link delays pings by over 60 ms also counts as congested. Its complete cells are then compared one at a time, and its small audits are spaced.
- With 200 blocked cells, each is tried every 40 s until one succeeds.
- The simulator never interleaves two changes of a view, so `internal/membership/publish_test.go` does that with goroutines.

## Delays under congestion at 7316e22

Reads, writes, transfers and large audits do not depend on it.

| Work | Without congestion | With congestion |
| --- | --- | --- |
| Comparisons at a time | 512 | 64. Those of complete cells wait up to a minute. |
| Queries to one member | Share a request | Wait a further *c*, up to 0.5 s |
| Pings of a silent peer | After 50 ms to 4 s | Up to 20 s later |
| Heartbeats without a lease | Wait a heartbeat interval | A further 8*c*, up to 20 s |
| An attempt to evict | Within a quarter of a departure timeout | Up to a further 256*c* |
| Relays of member records | 150 ms apart | A further 8*c*, up to 2 s |
| The periodic check | On time | Waits 2,048*c*, up to 4 minutes |
| [Health probes](../../docs/health.md) per round | Up to 128 | 8 |
| Table exchanges | With each member that differs | One per 4*c* |
| [Small audits](../../docs/timing.md#audits) at a time | Up to 256 MiB | 2 |

The same work yields while most small writes and queries take over 0.5 s, because pings miss slow syncs.
All nodes react to a change before they can measure its congestion, so a node also limits the members with an unanswered query: at first to one per 1.25 s of a lease.
Retries of audits and health probes share one **retry budget** of 5 calls a second, after a burst of 512.
