# Transport

All figures are from a shared 32-vCPU virtual machine whose load average ranged from 7 to 215. CPU time is client plus server.
Variants were interleaved, and each figure is a median of 3 or 5 runs. Differences below 30% are ties.

## Frames on TLS instead of yamux streams

The starting design put long-lived streams on yamux. Its source shows why that cannot keep a heartbeat ahead of a transfer:
all streams feed one FIFO channel of 64 frames of up to 64 KiB, which is 4 MiB, or 335 ms at 100 Mbit/s, and nothing tells the
writer when it has drained. It also copies each byte once more in each direction, and adds a goroutine to each direction.

libp2p accepts any stream multiplexer, so this package is one: its frames go directly on the TLS session. libp2p's own protocols get
a yamux session inside one frame type, created on first use. The multiplexer's name carries the wire version and the network, so a mismatch
fails in the handshake at no cost in round trips. The price is that the error cannot say which of the two differs.

The comparison is a bare libp2p stream on yamux with a buffered writer, and no framing, timeouts, limits or handler goroutines.

| CPU µs per call | One core: yamux | One core: frames | Four cores: yamux | Four cores: frames |
| --- | --- | --- | --- | --- |
| 4 KiB, one in flight | 35 | 36 | 64 | 76 |
| 4 KiB, 32 in flight | 11 | 10 | 15 | 25 |
| 1 MiB | 2,909 | 1,667 | 3,164 | 2,477 |

Small calls tie with a bare stream on one core, and lose on four with 32 in flight, where each request gets its own goroutine. Bulk wins,
presumably because a batch of TLS records is one write; that was not measured by itself. Earlier library measurements on this machine gave 30 µs,
5.2 µs and 920 µs for bare crypto/tls on one core, so the remaining headroom is about 1.2, 2 and 1.8 times. In the profile of one call in
flight, system calls are 47%. In bulk they are 28%, AES 21% and copies 11%.

## What reduced the cost of a call

| Change | One core, 32 in flight | 12 processes, 1 / 16 / 128 callers each | Kept |
| --- | --- | --- | --- |
| First version: the calling goroutine writes a small message itself, without blocking | 26 µs | 303 / 113 / 76 µs | |
| Always start a writer goroutine | | 300 / 110 / 78 µs | Yes |
| And the writer yields once before its first write | 7.9 µs | 330 / 105 / 54 µs | With more than 2 requests in flight |

- I expected writing from the caller to save a wake-up. It saved nothing: the new goroutine runs next on the same thread. Commit d83b4a1 has that design. It came back later: see [wake-ups.md](wake-ups.md).
- For the same reason the first version coalesced nothing: the writer ran after every single message. Yielding fixed that.
- Reading 128 or 256 KiB per system call below TLS, which reads about one record at a time: 2,842 and 2,810 µs per MiB against 2,826. The extra copy costs what it saves. Dropped.
- At light load a call costs 300 µs across processes, and 195 µs with `GOMAXPROCS=1` against 271 µs in the same run. That is threads going to sleep and waking, and it shrinks as load grows.
- `GOGC=800` took 128 callers per process from 55 to 35 µs, because the test processes have tiny heaps.

A peer has one timer, reset only for an earlier deadline, and an idle connection has no writer and no write buffer. Neither was measured by itself.

## Latency on a full link

4 KiB reads during 4 MiB uploads, at 100 Mbit/s with an 80 ms round trip and a 20 ms router queue. Two runs each.

| `TCP_NOTSENT_LOWAT` | BBR: median ms | BBR: Mbit/s | CUBIC: median ms | CUBIC: Mbit/s |
| --- | --- | --- | --- | --- |
| 32 KiB | 174, 228 | 78, 81 | 103, 104 | 80, 89 |
| 128 KiB | 197, 211 | 81, 83 | 117, 123 | 89, 89 |
| 256 KiB | 131, 156 | 84, 85 | 124, 125 | 90, 90 |
| 16 MiB (no limit) | 286, 315 | 88, 89 | 328, 354 | 89, 90 |

The first result was 240 ms, and I blamed the test's delay line, which did have an unbounded queue. With that fixed it was still 210 ms. `ss` showed BBR,
this machine's default, still in its startup phase after 7 s, marked application-limited, and retransmitting 28% of the bytes. A short send queue runs empty
between writes, and BBR does not leave startup on such samples. The choice is CUBIC with 64 KiB: 110 ms. The cost, not measured, is that CUBIC is slower on
lossy links and fills a deep router queue; the upload limit is the remedy for the latter. On loopback neither setting changed the CPU time per byte beyond noise.

Three size tiers per class, rather than round-robin among all messages, bound a receiver to 18 incomplete messages per connection, and finish large messages one after another.

## Upload limit

One token bucket, which a more urgent lane may overdraw by one chunk more than the next. That gives strict priority across connections without a central
queue or goroutine, so a blocked peer holds nothing. A second clock per lane gives the guaranteed shares.

## Connections

- libp2p's dial backoff (5 s to 5 minutes) is cleared before each dial and replaced by 200 ms. Its resource manager admits 8 connections per address, so it is replaced by two counters.
- An application keepalive cannot tell a paused peer from a lost one; the peer's kernel can. `TCP_USER_TIMEOUT` closes a connection after 10 s without acknowledgement, and a stale one is reset by the first packet that reaches a restarted host.
- After simultaneous dials, "keep the newest" can close both connections, because the ends see different orders. Only the end with the lower key retires duplicates.
- Retiring is an exchange of go-away frames, so eviction fails no call. `TestCallsSurviveConnectionChurn` checks this with 6 nodes limited to 2 connections.

## NAT traversal

`Config.NATTraversal` gains reachability behind home routers. With 45 connections it costs 1.5 MiB and 0.02% of a core, and it sends UPnP searches, so local clusters leave it off.

- The host is assembled from libp2p's parts rather than with `libp2p.New`, which would link QUIC and WebRTC.
- Circuits have no limit on bytes or time. With the default of 128 KiB, a node behind symmetric NAT could hold no records. Reservations are for members only.
- Finding out that a node is private takes 15 s, the fixed time for which an AutoNAT server hides a failed dial.
- The port mapping test first used a NAT-PMP server and failed: go-libp2p 0.52.0 asks go-netroute 0.4.0 for the route to 0.0.0.0, which it rejects on Linux.
  A `replace` directive for an older go-netroute might fix it, but would break `go install` by version. The test uses a minimal UPnP gateway. No real router was tested.
- The first reachability rule for networks on private addresses waited for an inbound connection. A joining node that has dialed every member never gets one, so such a node now counts as reachable.
- The race detector reports an unlocked `len` of a map in libp2p's `autorelay` (relay_finder.go:590), in the test's child processes. It only decides a startup delay, which is 0 here.
- The kernel had no netem, so the tests delay frames in a process of their own.
- With the real binary, 7 founders and one node behind NAT: the node got two relays after 17 s, copied its 108 records and became active. With no member offering a relay,
  it stayed `joining`, with an alarm in its status, for the 50 s of the test.

## Measurements at the first release

AMD EPYC virtual machine with 32 vCPUs, Linux 7.3, Go 1.26.8, under other load: differences below 30% are noise.
CPU time is that of both ends. The tests in `test/nat` need root, iproute2 and nftables. `go test -v ./test/nat` found a node reachable after 2 s with a public address, 12 s with a port mapping and 17 s with relays. Hole punching took 0.1 s more, and replacing both relays 0.2 to 22 s.

| Workload | Result | Command |
| --- | --- | --- |
| 4 KiB reply on one core, one call at a time | 36 µs of CPU | `taskset -c 0 go test -run - -bench . ./internal/transport/p2p` |
| The same, 32 calls in flight | 10 µs | |
| 1 MiB replies | 0.63 GB per CPU second | |
| Handshake and one call | 1.8 ms | |
| 12 processes on 12 cores, 4 KiB requests; 1, 16 and 128 callers each | 30,000, 97,000 and 197,000 calls/s, at 300, 110 and 54 µs of CPU | `taskset -c 0-11 go test -run - -bench Mesh -benchtime 1x ./test/nat` |
| The same with 1 MiB requests | 2.8 GB/s | |
| Idle process with 45 connections | 6.9 MiB private, 0.003% of a core; with NAT traversal 8.4 MiB and 0.02% | `go test -run - -bench Idle -benchtime 1x ./test/nat` |
| 4 KiB reads while 4 MiB uploads fill 100 Mbit/s with an 80 ms round trip and a 20 ms router queue | Median 110 ms, maximum 290 to 370 ms; uploads at 68 to 82 Mbit/s over 10 s | `go test -v -run SlowLink ./test/nat` |

The throughput of 12 processes needs 12 free cores; on an overloaded machine only the CPU time per call reproduces.
