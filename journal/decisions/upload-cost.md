# Where an upload's CPU time goes among many nodes

## Problem

An upload costs under 1 ms of CPU among 12 busy nodes, and cost about 10 ms among 1,000 ([peak.md](peak.md)). 15,000 uploads/s on 100 cores allow 6.6 ms.

**Wrong guess: the network's width.** 83 nodes that are all connected to each other need 7 ms too. The difference is the rate per node: at 70 to 100 copies a second,
no two share an fsync, a system call or a wake-up, and each finds the caches cold.

## Profile

83 nodes on 8 cores, at 1,000 uploads/s. Shares are of the whole machine, which was 15% idle.

```sh
fenwick bench churn --nodes 83 --records 2000 --read-rate 10 --upload-rate 1000 --churn 0 --paused 0 --idle 0 --duration 20s --tuning 'replication.write_path="forward"'
```

| Part | Share |
| --- | --- |
| Reading and writing connections | 18% |
| Go's scheduler and monitor thread | 14% |
| `fdatasync` / `pwrite` / the check of the file's path | 8.5% / 4.6% / 3.6% |
| Verifying 5 receipts / signing 7 | 5% / 3.6% |
| Growing the stacks of new goroutines, included above | 2.8% |

## Options

The same command at 800 uploads/s for 10 s, in 3 alternating runs.

| Build | CPU per upload, ms | Upload p99, ms |
| --- | --- | --- |
| Before | 7.0, 7.0, 7.0 | 44, 42, 28 |
| **A handler writes its own reply** | 6.3, 6.0, 6.3 | 14, 10, 19 |
| Also `GOMAXPROCS=1`; not kept | 6.2, 5.9, 6.1 | 29, 21, 22 |

The second build also had less background work and a slower growth of the collector's headroom ([many-neighbors.md](many-neighbors.md)), so the pair does not isolate the reply.
Unlike the inline writes that [plain-runtime.md](plain-runtime.md) removed, it uses the ordinary writer, on a goroutine that is about to end.

Not built: receipts with a shared key instead of a signature. They would save up to 9% among 1,000 nodes, but among 40,000 nearly every pair would first have to derive its key.

## 1,000 nodes on 12 machines

Commit 613c863 with the paced pushes and X25519, 32 rings, 12 machines of 8 cores, and three generators on further machines. The setup is otherwise that of [peak.md](peak.md).
Each row is one run of 60 s with 2,000 reads/s, in this order on one network. Latencies are the worst of the generators'.

| Uploads/s | Faults | Node cores | Upload p99, ms | Read p99, ms | Failed uploads |
| --- | --- | --- | --- | --- | --- |
| 6,000, for 70 s | None | 43 | 111 | 76 | 0 |
| 6,000 | One machine, with 83 nodes, loses power after about 12 s | 54 | 3,604 | 872 | 15 of 360,000 |
| 6,000 | Those of `churn`, on nodes 760 to 999 | 60 | Failed | 350 | 2.1% |
| 500 | Those of `churn`, on 240 random nodes | 24 | 467 | 50 | 0.08% |
| 6,000 | The same | 54 | 387 | 116 | 0.07% |

No read failed in these five runs, and every acknowledged record was read back. The failures were not matched with the faults.

- **The target is missed.** A further upload costs 5.4 ms by the last two rows, so 15,000/s would need about 102 cores in the nodes alone. The closed-loop rate was only about 7,700/s, on cold connections.
  A run at 8,000/s with the faults of the third row used 71 of the 96 cores in the nodes, and collapsed. In the one generator that I read, 12% of the uploads and 5 reads failed, and every acknowledged record was read back.
- **A lost machine** cost 500 more CPU seconds, 6 for each evicted node. The slowest read took 6.7 s, and the slowest upload of the generator without failures 12.5 s. Its nodes voted again 11 s after their restart.
- **The third row is a mistake in the setup.** Founders with consecutive numbers share groups, so faults among 240 of them are not independent.

## Pairwise receipts

Among 60 nodes at 13 forwarded uploads per node and second, verifying 5 receipts took 16% of the CPU time, and signing 7 took 10%. Only the entry node ever reads such a receipt, so it needs no signature.
It is now an HMAC under a secret that the member and the entry node derive from their node keys, without a message.

| Both ends of one receipt (`BenchmarkReceipt`, one run on a busy Xeon) | µs |
| --- | --- |
| Signature | 138 |
| Tag with a cached secret | 7 |
| Tag with a new secret | 164 |

**I had rejected this above for a wrong reason.** A new secret costs little more than a signature, and a node caches those of all 40,000 members in about 5 MB.
In 3 alternating runs on 4 shared cores, an upload took 2.64, 2.66 and 3.02 ms before, and 2.25, 2.07 and 2.13 after, with the idle cost and mixed sizes.
`bench costs --nodes 36 --duration 5s` with forwarded writes gave 2.48, 2.56 and 2.79 ms before and 2.04, 2.05 and 2.64 after, also alternating. **On this Xeon the earlier build met 3.2 ms too**; the 3.5 to 4.2 ms were on an EPYC.

P1 is as strong as before. The forwarder knows neither key. The tag covers the network, key, group and nonce, as the signature did, and the order of the two nodes, so that the entry node's own tags cannot be returned to it.
Whoever steals the entry node's key can forge receipts to that node, but can also acknowledge uploads in its name. The X25519 key is the Ed25519 key in Montgomery form, because a second key would change every certificate.

Not built: a store buffer between 32 KiB and 1 MiB, which takes 31% of the allocated bytes while the pools warm up, and fewer reads of TCP's state, which take 1.3%.
