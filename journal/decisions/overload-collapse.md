# The collapse at 1,000 nodes

The first full-size run collapsed during its upload: 2,048 closed-loop clients, a load average of 8,200, and lapsed leases.

**Wrong guess: a handshake storm above 256 connections.** The collapse repeated within seconds on an otherwise quiet machine, with under 100 connections per node,
and handshakes were 7% of the CPU time. But 300,000 TCP segments a second carried about 150 uploads, by the disk's writes. The cycle was:

1. The disk does about 9,000 fsyncs a second on separate files (5,700, 9,750 and 8,800 with 8, 64 and 500 writers). In random key order each replica costs one, so the limit is 1,300 uploads/s, and a write of one of 2,048 clients waits for seconds.
2. A waiting write pinged each pending member every 50 ms, to tell a slow one from a stalled one. The pings were answered, so they never stopped, and took all 32 cores.
3. With no core free, each fsync took longer still, and heartbeats were late.

Closed-loop uploads through random entry nodes, one run each. The first two rates are estimates from the disk's writes, on the shared machine.

| Build | Machine | Uploads/s | TCP segments/s | Runnable threads |
| --- | --- | --- | --- | --- |
| d79dadd | Shared | about 150 | 300,000 | 2,500 |
| Pings back off | Shared | 300 to 500 | 50,000 | 600 |
| Also a longer wait for a slow forwarder, and fewer wake-ups per message (d443845) | Dedicated | 1,493 | | |
| The same with a timer slack of 1 ms | Dedicated | 2,608 | | |
| With the slack (b4ab024) | Shared | 1,721 | | |

- **Pings.** The silence before a ping is now twice the usual latency of writes, and doubles with each answered ping, up to 4 s. When writes are fast, a paused member is noticed as early as before.
- **Forwarders.** After 5 s an entry node gave up on a forwarder that was only slow, and wrote to all 7 members itself. It now waits 4 times the usual latency, up to 8 s. Not measured alone.
- **Timer slack.** Go's `sysmon` thread sleeps 20 µs at a time while any other thread of its process is busy, and one that waits for a core counts as busy. On a saturated machine that was 14% of the CPU time; with the slack it is 3%.
  Only a crowded devnet sets the slack: a lone node does not have the problem, and a program linked with cgo cannot set it for a running thread without privileges.
  The row without slack also had ten times the contention from the host, so the pair overstates the gain.

**The benchmark's upload** would take 13 minutes at the disk's limit. It now sends 98% of the records in key order, to members of their groups, where they share fsyncs.
The last 20,000 still come from 2,048 clients through random nodes, so every run tests the overload.
