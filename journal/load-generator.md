# The load generator and the benchmark harness

## Problem

The generator shares the machine with up to 1,000 nodes. It has to send on schedule to well under a millisecond, because the read bound of `reclaim`
is as low as 10 ms, and each core that it uses is missing from the nodes. The harness must also not flatter the product: the clock must not stop early,
and the validity checks must not rest on the nodes' own counters.

All figures below are from a 32-core virtual machine with a load average of 60 to 130 from other work, so only large differences mean anything.

## Sleeping until the next request

2,000 empty requests per second, three runs of one second each:

| Method | Start delay p50, ms | p90 | p99 | CPU per request, µs |
| --- | --- | --- | --- | --- |
| `time.Sleep` | 0.55 | 1.0 | 1.2-1.5 | 50-54 |
| `select(2)` with a timeout (chosen) | 0.17-0.18 | 0.25-0.28 | 0.4-1.0 | 149-163 |
| timerfd through Go's poller | 0.10-0.13 | 0.30-0.34 | 1.8-2.2 | 144-186 |

`time.Sleep` is cheap because it is late: an idle scheduler waits in whole milliseconds, and so wakes once for two requests.

Wrong guess: under real load the generator used 0.6 to 0.8 cores for 2,500 requests/s, and I blamed the runtime's monitor thread, which polls while a goroutine
blocks in a system call. A timerfd avoids that, and saved nothing, alone or under load (0.64 to 0.88 cores). Neither did GOMAXPROCS of 2 or 4 (0.60 to 0.83).
What the precise methods have in common is a wake-up per request. `select` stayed because it needs no file per operating system.

## HTTP

A pool of connections that the calling goroutine writes and reads itself, against `net/http` as the Go client uses it, with 512 closed-loop clients and 4 KiB records:

| CPU per request, µs | Pool | Go client |
| --- | --- | --- |
| Read | 63 | 135 |
| Upload, record generation included | 90 | 154 |

## Requests beyond the limit in flight

The first version failed a request when 8,192 were in flight. At 58,000 reads/s that is a stall of only 140 ms, and it voided runs with errors that no node had caused.
Now the request waits, and the wait counts as latency because the clock runs from the scheduled start. It fails only after the request timeout.

## When the clock of a wave stops

- "No node has surplus" is also true of a node that has not heard of the newcomers yet. So every node must count all members in the same round of status requests.
- Polling 48 nodes every 10 ms would add twice the benchmark's own read rate. The harness polls one lagging node at a time, and then confirms with a round of all.
- Unreclaimed bytes are the node's word, so the allocated blocks of each store are measured when the clock stops. The allowance of 96 bytes per record and 1 MiB is
  about 6% of what an old node frees at full size.

## Fitting `deep` on one disk

Seven copies of 5 million records need 39 GB. Leaving records off the peers does not work, because repair would copy them. With 8 members each key excludes exactly one, so keys can be
chosen that exclude either the measured node or the newcomer. The other six then never prune, and can share sorted segments through hard links: 12 GB at the peak, and 4 minutes.
Seeding uses writes of 32 KiB, because the store treats larger ones as hand-off batches and does not sort them.

## `home` without emulation

The development kernel has `tbf` but no `netem`, so namespaces could have limited bandwidth but not added the round trip. The benchmark drives a list of gateways instead,
and the limits come from the machines that run them. It has so far run only against unshaped nodes on loopback.
