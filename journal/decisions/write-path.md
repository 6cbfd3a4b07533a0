# Write path: fan-out or forwarding

## Problem

An entry node can send a record to all 7 members and take receipts on its authenticated connections, or send it once to a member that collects signed receipts.
The second saves the entry node 6 transfers and up to 6 handshakes, and costs 7 signatures, 5 verifications and a hop. `replication.write_path` selects either.

## 12 nodes, every connection open

`fenwick bench upload --size 4KiB --interface http --clients 64 --duration 3s --no-scenarios`, three alternating runs on a shared 32-core machine. An entry node that is
in the group fans out in both modes, so only 5 of 12 writes are forwarded here, and the cost of a forwarded write is understated.

| Path | Uploads/s | p99, ms | Node CPU per upload, ms |
| --- | --- | --- | --- |
| Fan-out | 9,774, 9,173, 9,434 | 17, 22, 17 | 1.42, 1.46, 1.49 |
| Forwarding | 6,647, 7,809, 6,946 | 30, 27, 23 | 1.94, 1.92, 1.93 |

## 1,000 nodes

[peak.md](peak.md) has the runs. With 256 connections per node, fan-out collapses to about 1,000 uploads/s in handshakes, and forwarding holds 15,000.

## Choice

Neither wins everywhere, and the entry node knows which case it is in. It fans out in a network of up to 200 members, or when all 7 connections are open, and forwards otherwise.
