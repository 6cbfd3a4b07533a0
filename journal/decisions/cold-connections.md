# Requests without a connection

## Problem

Among 40,000 nodes, an entry node has a connection into a key's group about one time in nine. No benchmark was that cold: with 32 rings, a node among 1,000 keeps a third of the network as neighbours.
`--cold` gives a cluster one ring, and the `peers.max_connections` with which 9 of 10 requests find no connection. `bench costs` confirmed the estimates: 7.4 handshakes for a large upload, and 12.6 for a 404.

## Results

Each cell is one run on 4 cores of a shared AMD EPYC VM with a load average of 150 to 500. Figures are per request over all nodes, less the idle rates.

```sh
fenwick bench costs --cold --nodes 208 --rate 160 --duration 15s
fenwick bench costs --cold --emulated --nodes 208 --rate 30 --duration 25s    # round trips of 80 ms
```

| Before, after | Handshakes | CPU, ms | p50 at 80 ms, ms | p99 at 80 ms, ms |
| --- | --- | --- | --- | --- |
| Read of 4 KiB | 0.8, 0.9 | 3.5, 2.9 | 337, 259 | 370, 377 |
| 404 | 12.6, 2.9 | 33, 11 | 1,009, 679 | 1,442, 1,081 |
| Upload of 4 KiB | 0.7, 0.7 | 6.4, 6.1 | 431, 356 | 580, 451 |
| Upload of 256 KiB | 7.4, 7.5 | 41, 49 | 1,359, 1,124 | 2,233, 1,910 |

**The CPU time of the uploads shows no gain beyond the noise.** Earlier runs of the large upload gave 58 before, and 44, 45 and 43 after.
With a limit of one connection, the idle nodes make 90 to 120 handshakes a second, and that rate drifts. 404s at 16 a second came out at 0.6 handshakes, which is impossible, so they now run at half the rate of the reads.
The emulated runs had 3 a second, so only their latencies count.

## A cheaper handshake

`BenchmarkHandshake`, both ends and one call, in 3 alternating runs: 1,537, 1,313 and 1,384 µs before, and 1,155, 869 and 900 after. The two changes were not measured separately.

- **No multistream-select.** libp2p spent a round trip to agree on the only security protocol. Its upgrader cannot skip that, so a wrapper answers from memory. An upgrader of our own would have had to repeat its accept loop and backpressure.
  A peer of version 5 is now recognized by its first 5 bytes. Those are not authenticated, and only choose the text of an error.
- **The node key signs the handshake.** libp2p certifies a second, ECDSA key with the node key, so each end verified two signatures. TLS signs 64 spaces, a context and the transcript, and every other message of a node key starts with its own domain, so neither can stand for the other.

| Not built | Why |
| --- | --- |
| Resumption | Among 40,000 nodes a pair seldom meets twice, and it saves neither the key exchange nor a round trip. |
| P-256 for the key exchange | 89 and 118 µs per end, against 117 and 133: about 5% of a handshake |
| Work on addresses | It does not show. In cold reads, TLS takes 33% (key exchange 8, signatures 8), `connect` and `accept` 7, the collector 6 and stack growth 5. |

## Relayed misses

A 404 takes the answers of the group and of 7 further members. Above 200 members, if 4 or more of those need a handshake, the first member that votes absent becomes the relay.
The reader sends it a nonce and the targets. It asks those to which it is connected, which are most, because they are its neighbours. Each target runs the ordinary read, and signs the network, key, group, nonce and status.

P3 is as strong as before:

- **Unforgeable.** The reader verifies each signature with the certificate in its own view, for the targets that it chose.
- **Fresh.** The nonce is drawn after the read has started, so the lookup is within the read, as for a direct request.
- **Nothing can be hidden.** A member signs only "absent" or "not held", and only if it names no distant holder. The reader sends a direct request to every member without a valid signature, and waits for it as long as before. So a false relay costs a delay and the old handshakes.

A fifth of the simulator's seeds always relay, its oracle checks signed votes like others, and its liars sign false ones. 300 further seeds that all relayed, with such a liar in each round, passed with 1,045 signed absent votes.

Once only 2 targets are pending, the relay waits half as long again. Otherwise one paused member, which half of the 404s meet under `churn`, would be awaited twice. **The effect on `bench churn` was not measured.**

## Handshakes counted as round trips

The base round trip and the hedge delay sampled the first reply on a new connection. That made parts too small, and reads hedged while their first dial was running.
The transport now reports the time of the dial, which the estimates leave out, and a hedge waits 2 more round trips for a member without a connection.
In one emulated run, a read's p99 was 286 ms against the 377 above, at the same median. The counts of handshakes were unusable on that busy machine, because the idle rate drifted.

## Large uploads through a forwarder

A forwarder can scatter a record on its warm connections, so no uplink carries more than 2 copies, and the entry node makes one handshake. One run each, with 256 KiB:

| Round trip | Direct: median, ms; calls | Forwarded |
| --- | --- | --- |
| Loopback, in consecutive runs | 43; 63 | 30; 41 |
| 80 ms, on different days | 1,124 | 1,647 |

The 7 handshakes run in parallel, while one new connection needs 5 round trips for the record before the scatter can start. A home node has CPU time to spare, and its uploads must end in 1.5 s.
So the limit is what one connection carries in the time of 2 parts: 64 KiB above 30 ms, and 4 MiB below 1 ms. The commit "Forward records of up to 8 parts" has the wider limit.

With that limit, one run on loopback took 0.7 handshakes and 28 ms of CPU time, where the first table has 7.5 and 49 on another processor. At 80 ms the median is 1,074 ms again.

**The price is a paused forwarder.** A large record is not hedged: a hedge after 50 ms would scatter most of them twice, and the first report of progress takes 100 ms. So it waits until the forwarder counts as stalled.
In the simulator that takes about 600 ms in all, against 20 to 200 on the direct path. It applies above 200 members, and below a round trip of 30 ms.
`TestForwardedWriteDoesNotWaitForASilentForwarder` had such a record, which was never forwarded. It now has a small one, and checks that it is forwarded. [A ping has since ended that wait](peak.md#three-changes).

## What is left

- **A large upload on home links still takes 7 handshakes.**
- About 2 members of a 404 are not the relay's neighbours. They are dialled last, which takes 3 of its 8 round trips.
