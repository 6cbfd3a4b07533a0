# Back to the plain Go runtime

## Problem

[wake-ups.md](wake-ups.md) and [run-queue-limit.md](run-queue-limit.md) added mechanisms that save thread wake-ups when 32 to 1,000 nodes share a machine. Two of them stopped real nodes:

- The cached read path called `cachestat`, which systemd's `@system-service` does not allow. The shipped unit killed the node at its second read.
- Its raw `preadv2` kept a Go processor. While a hung disk blocked it, the next garbage collection stopped every goroutine, heartbeats included. wake-ups.md had named this gap and left it untested.

`test/cluster/seccomp_linux_test.go` now covers both, and both tests fail at edc7aa7. The second suspends the node's file system calls through seccomp notifications, which needs neither root nor a block device.

## What each removal costs

`fenwick bench read` and `bench upload` with `--size 4KiB --interface http --clients 32 --duration 3s --records 10000 --no-scenarios --tuning replication.cache_bytes=-1`.
12 nodes on 8 cores of a shared, busy machine; three alternating runs. Figures are the CPU of all nodes per request in µs: median (range). Each row includes the removals above it.

| Removed | Last commit with it | Read | Upload |
| --- | --- | --- | --- |
| Nothing | | 186 (174 to 232) | 1,504 (1,354 to 1,625) |
| Cached reads, and with them inline replies to reads | bced4b6 | 266 (243 to 279) | 1,463 (1,428 to 1,644) |
| Inline handlers for pings and heartbeats | d0c024a | 279 (257 to 289) | 1,657 (1,513 to 2,001) |
| Writes from the calling goroutine; growing a handler's stack once | f2c374f | 285 (256 to 294) | 1,664 (1,626 to 1,778) |
| Coalesced HTTP responses, the skipped disconnect check, the reserved descriptor table | 264dc92 | 311 (275 to 317) | 1,797 (1,627 to 1,820) |
| Load-average polling | e166a42 | Not run: only background jobs used it | |
| Scheduler attributes | 8a5d6f4 | Likewise | |
| Raw socket and clock calls, `go:linkname` around `fdatasync` | 665e32b | 329 (270 to 330) | 1,578 (1,562 to 1,757) |

Only the first step exceeds the noise. All of them together, bced4b6 against 4c37fd7, on a dedicated machine with 32 cores, with the default cache, 512 clients and 50,000 records:

| Three alternating runs | Before | After |
| --- | --- | --- |
| Reads/s | 156,000, 193,000, 179,000 | 119,000, 155,000, 154,000 |
| CPU per read, µs | 110, 97, 101 | 133, 121, 123 |
| Uploads/s | 22,500, 29,500, 25,300 | 23,000, 30,400, 26,900 |
| CPU per upload, µs | 788, 700, 763 | 822, 697, 765 |

## Choice

None comes back. The peak read rate falls by 14%, and uploads lose nothing. A node of the target network serves 2 reads/s, so even the 0.8 ms per read that wake-ups.md measured at light load is 0.2% of a core.
That buys one read path, one handler for each request, the same code in the simulator and the daemon, and no dependence on the internals of the runtime or of `net/http`.

The load generator keeps its raw calls, so that it measures old and new builds alike.
