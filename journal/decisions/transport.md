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

## Timers and limits at 38d6836

### NAT

1. A public address or forwarded port. Up to 3 connected members report the node's IP address and dial it back. One suffices, and it may be behind a router itself. Members without an IPv4 route cannot outvote one that reaches an IPv4 address.
2. A port mapping by UPnP. The search is repeated each minute while the node needs one. NAT-PMP does not work on Linux, where go-libp2p 0.52 finds no default gateway.
3. Two relays among the members with public addresses, once two rounds of dial-backs have failed. Each serves at most 32 members, first those without another relay, within its upload limit, and cannot read the traffic.
   A node uses only relays that it can dial itself. One that is confirmed only by IPv6 also uses relays that have IPv4. Any other takes at most one without IPv4, unless no member has a public IPv4 address, and keeps its priority at relays with IPv4.
4. Hole punching, which replaces a relayed connection if the routers keep the source port. A failed punch is repeated 3 times in the first minute, and then after pauses that grow from 150 s to an hour. Only its dials leave from the listening port.
   If a punch takes longer than 0.5 s, the node that started it also dials from a new port, which reaches a peer with a forwarded port.

Dial-backs are repeated every 2 minutes, and within 10 s of a change of address. A node withdraws a public address only for a replacement.
After a failed dial, at most every 10 s, it asks 3 members for its address on new connections, because older ones can show an earlier address.
Connections by IPv6 show no IPv4 address, so a node that has them asks for it on new connections: for its dial-backs, and every 10 s while its router forwards an IPv4 port.
After a restart it advertises the same addresses, and asks the same relays first. With or without NAT traversal, it reads its interfaces' addresses every 5 s.

An active node raises the same alarm once its dial-backs have failed and it has had no relay for 20 s, or has been reachable only by IPv6 for as long, directly or through a relay, while a member has a public IPv4 address. A public node does not take a `/dns/` name for one. With `peers.advertise` the latter takes 140 s.

If no peer offers dial-backs, a node asks 3 of them to dial its advertised public addresses, and one connection suffices. A relay reservation, which is renewed every 30 s, lasts as long as its connection. A full relay gives away a slot that has not been renewed for 75 s.

### Scheduling

| Bottleneck | Rule |
| --- | --- |
| One connection | A lane that was idle goes next. Backlogged lanes share in the ratio 256 : 64 : 16 : 4 : 2 : 1 by class. Relayed traffic counts as control. |
| The upload limit, across all connections | Strict order by class, then size. Relayed traffic keeps 1/3 of the limit, each audit lane 1/16, and each other lane 1/128. |
| The uplink, without an upload limit | TCP shares it equally among connections. To get priorities across peers and an empty router queue, set the limit to about 90% of the uplink. |

The upload limit counts the frames of messages and of relayed traffic, but not TLS, TCP and IP overhead (about 5%), handshakes, or frames
without payload. The kernel holds at most about 64 KiB of unsent bytes per connection (`TCP_NOTSENT_LOWAT`). On Linux, connections use CUBIC.

No message overtakes the bytes in a socket or a relay. So a **send window** of 8 KiB to 4 MiB limits the bytes that the peer has not acknowledged, except those of small control messages:

| Main connection | The window shrinks above a queueing delay of |
| --- | --- |
| A circuit | 500 ms. On Linux, each end adds the queueing above 150 ms that TCP measures to the relay, so the circuit keeps its share of a router's queue. |
| One that carries circuits; on Linux, also one that TCP has limited to 128 kB/s in the last 10 s | 100 ms more than TCP measures on the path |

### Further connections

| | Bulk | Parallel |
| --- | --- | --- |
| Carries | The dialer's [bulk transfers](../../docs/timing.md#comparisons-and-transfers), so that reads do not wait behind them | Both ends' [parts of reads and uploads](../../docs/timing.md#requests) |
| Per peer | Up to 6 | 6, and none below a round trip of 5 ms |
| Dialed by one node | `peers.max_connections` | As many idle ones, the most recently used, and 128 more |
| Closed | 5 to 20 s after its last call | 2 minutes after its last call, or once its dialer has had no read or write for 15 s. On Linux, also when losses have left its window below that of a new one. |

On a full link, a heartbeat can wait seconds behind the bytes in a socket buffer. Once one has waited a tenth of the lease duration, and large messages have moved to or from that peer
in the last minute, the node dials a **heartbeat** connection. With a lease of under 15 s and a round trip of 5 ms or more, it does not wait for that delay. It carries only the heartbeats of both ends, until a minute after the last large message, and is closed 2 minutes later.

All three use only advertised direct addresses, and no hole punching. While there is none, the calls use the main connection. A failed dial is repeated after a minute.

### Resource limits

| Resource | Limit |
| --- | --- |
| Message | Header 2 MiB, body 4 MiB |
| Calls to one peer, per class | 2,048 calls and 128 MiB of requests |
| Requests from one peer and their queued replies, per class | 2,048 and 128 MiB |
| Requests being received or handled, per class | 8,192 |
| Buffered requests and replies of all peers | Admitted up to a total of 256 MiB (hand-off), 320 (repair), 352 (audit), 448 (write), 512 (read), 544 (control) |
| Of those, reads | 96 MiB |
| Of those, for all keys that are not members | 128 MiB (control) or 16 MiB, with at least 32 KiB for each message |
| Messages of up to 32 KiB | 16 MiB above each byte limit |
| Connections | `peers.max_connections`, besides the 12 neighbours on each ring. Above it, the least recently used idle ones are closed, except relay reservations. |
| Inbound sockets, handshakes included | `peers.max_connections` + 1,792 |
| Of those, per IPv4 address or IPv6 /48, except loopback | While half are in use: 16, and 128 circuits through it |
| Circuits of a relay | 124 per member, and about 900 in all. Keys that are not members get none above half of either. |
| Receive windows of tunnel streams | 256 KiB each, beyond 4 per connection up to 512 MiB for members and 32 MiB for other keys. A stream above that is reset. Windows grow to 2 MiB, by 128 MiB in all. |
| Dial-backs in progress | 256 for members, and 32 for other keys, which get them only at the IP address that they connect from |
| Concurrent dials | 160 (`LIBP2P_SWARM_FD_LIMIT`) |

Many nodes can share an address, so one may use half of the sockets. Once all are in use, a new one replaces a socket that no member has authenticated: the oldest of the address with the most. Keys that are not members cannot use up any other total.
While a total is used up, a connection that holds a part of it is closed after 2 s without progress, or when one request has been incomplete for 30 s.

### Failures

| Event | Behaviour |
| --- | --- |
| The peer is killed | Calls fail at once. It is dialed when called, at most every 200 ms. |
| It is paused | Calls time out, and succeed as soon as it resumes. It skips the requests that have expired meanwhile. |
| Packets are dropped | On Linux, new calls dial another connection after 3 lost retransmissions, unless this one carries circuits. It is closed after 10 s without acknowledgement. A dial fails after 5 s without a TCP answer, or 15 s in all. |
| A relay is paused or cut off | It is pinged after 3 s of silence. 4 s later new calls use another relay, and its members look for another. Its circuits are closed 10 s after the ping. |
| A circuit carries nothing | New calls dial another one 10 s after an unanswered ping. A peer's relays are dialed 500 ms apart, in random order. |
| The listener fails | It is opened again after 1 s. |
| Its addresses change | The connection is replaced if a ping takes over 200 ms (more on slow links). |
| Another network or wire version; a malformed frame | The handshake fails; the connection is closed. |
| No read or write for 10 to 15 s | Idle connections are closed, except those to neighbours and the 48 most recently used. |
| No call for 2 minutes | The connection is closed. |
