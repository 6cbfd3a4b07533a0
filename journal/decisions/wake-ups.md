# Thread wake-ups per foreground request

## Problem

The 2,000 reads/s and 500 uploads/s of `bench reclaim` took 5 to 8 cores, and each thread wake-up on a read's path can queue behind background work.

Figures are from a shared 32-vCPU virtual machine. The test is `fenwick bench load` against 32 nodes, with reads or uploads alone. Context switches and CPU time are the sums of
`/proc/PID/task/*/schedstat` over all nodes for 2.5 s. Switch counts repeat within about 3%. CPU times vary by 15%, and are high: a wake-up of a halted vCPU with cold caches costs
about 100 µs here, while the same read costs 130 µs in all at the peak rate.

| Per request | Before | After | Floor |
| --- | --- | --- | --- |
| Read: context switches | 21.5 | 8.1 | About 2.3 |
| Read: node CPU, ms | 1.9 | 1.1 | |
| Upload: context switches | 171 | 89 | About 37 |
| Upload: node CPU, ms | 12.4 | 7.9 to 9.1 | |
| Idle node (50 nodes, `hour` = 2m, side by side): switches/s | 58 | 21 | About 19 |
| Idle node: % of a core | 0.61 | 0.39 | |
| Read p99 beside 42 CPU-bound processes, same generator, median of 5 alternating runs, ms | 23.3 | 14.9 | |
| Read p50 in those runs, ms | 2.9 | 1.9 | |
| Peak 4 KiB reads/s on 12 nodes, same generator, 2 runs | 138,000, 125,000 | 145,000, 143,000 | |

The floors count one wake-up per message and per disk operation. A read has one at the entry node, and two more for the estimated 60 to 65% that leave it. An upload has one at the entry node, and for each of
7 copies one for the request, three in `fdatasync` (data, inode, flush) and one for the reply. An idle node receives about 9 requests and 9 replies per second.

## Cause

I expected goroutine hand-offs. But 60% of the switches belonged to `sysmon`, the Go runtime's monitor thread. It sleeps while all Go processors are idle, any ordinary system call wakes it,
and it then polls every 20 µs (70 with timer slack) until they are idle again. A processor is not idle during `fdatasync`. Reading `CLOCK_BOOTTIME` is a system call too.

## Changes

Each row removes one change from the final code. One run each.

| Without | Read: switches | Upload: switches |
| --- | --- | --- |
| Nothing (2 runs) | 8.1, 8.0 | 89.3, 88.7 |
| Raw system calls on non-blocking sockets | 19.6 | 107 |
| A raw system call for the clock | 17.3 | 102 |
| Releasing the Go processor before `fdatasync` | 8.0 | 129 |
| Answering on the connection's goroutine, with raw reads of the page cache | 10.8 | 89 |
| Writing a small message from the calling goroutine | 8.5 | 96 |
| Waking a write once, at the quorum | 8.1 | 92.5 |
| Ending `net/http`'s disconnect check at once | 8.7 | 91 |

The first two overlap: one ordinary system call per event is enough to wake `sysmon`. That may be why writing from the caller had shown no gain in [transport.md](transport.md).

Three more changes were not measured end to end:

- A handler's stack grows once at its start. Stack copies fell from 0.3% to 0.1% of the machine under uploads.
- The cache no longer copies a record, of up to 4 MiB, under its mutex.
- The gateway grows the file descriptor table at its start. Each doubling on demand waits for an RCU grace period, measured at 16 to 24 ms, and blocks every `accept`, `socket` and `open` that needs it.

## What keeps them safe

- **An inline write never waits.** What the socket does not take goes to a writer goroutine. Relayed connections, messages above 32 KiB, and requests to a peer with more than 2 reads and writes in flight always use one.
- **An inline read does not wait for the disk.** `RWF_NOWAIT` alone may start a read, so `cachestat` first confirms that the pages are resident. Without that call (before Linux 6.5, and on macOS) a goroutine answers as before.
  One gap remains: a resident page can trigger readahead, which could wait for a full request queue. The node then pauses at its next garbage collection until the disk moves. This was not tested.
- **A socket that never runs empty** could keep the runtime's poller thread, with `sysmon` asleep, and delay every other socket. Every eighth consecutive read wakes another thread. This follows from the runtime's source, and was not observed.
- `runtime.entersyscallblock` and `exitsyscall` are reached by `go:linkname`. The runtime's source promises to keep them.
- The simulator has no inline path. The inline handlers are guards around the same heartbeat handler and the same checks as `HandleRead`, and decline everything else.

## Tried and not kept

| Option | Result |
| --- | --- |
| `GOMAXPROCS=1`, as the bound for removing every remaining goroutine wake-up (an HTTP loop of our own, timers on a timerfd) | 4.3 switches per read and 82 per upload. Beside 42 CPU-bound processes: 13% less CPU, but p99 15.5 against 13.1 ms in 6 runs. So none of that was built. |
| Scheduler slices of 100 or 500 µs for the nodes, the generator or both | p99 16 to 25 ms against 19 to 23, beside 48 such processes. |
| Another stream multiplexer | Not needed: requests do not pass through yamux. |
| Fewer copies in bulk transfers | Not changed. In a wave, sending and receiving take about 9% of the machine: kernel 3.8, AES 1.9, copies 1.6. Two of the three copies are inside `crypto/tls`, so about 0.5% could be saved. |

What remains of an upload is mostly `fdatasync` and 34 switches of `sysmon`, which `pwrite` and the return from `fdatasync` each wake. One `pwritev2` with `RWF_DSYNC` might halve those.
