# 15,000 uploads a second on 1,000 nodes

## Setup

1,000 node processes with `hour` = 2m, spread evenly over virtual machines with 8 cores (AMD EPYC), and one load generator per 3,750 uploads/s on further machines.

```sh
fenwick devnet create --dir net --hosts HOSTS --nodes 1000 --spares 32 --hour 2m
fenwick devnet start --dir net --host HOST --wait      # on each machine; every node voted after 2 s on 32 machines
fenwick bench peak --gateway SHARE --token TOKEN --network net/network.json --records 250000 --upload-rate 3750 --read-rate 500   # four of these
```

700 random nodes are the entry nodes. A script applies the faults of `churn` to the other 300, on one schedule in every run: 50 nodes are paused at any time, for 2 to 16 s each,
and one is killed every 2.4 s. Half of those are replaced by a spare, and half return after 30 to 90 s. The faults start up to 6 s after the load and last 116 to 118 s.
A latency is the worst of the generators'. "Node cores" is the CPU time of all node processes, from the kernel.

Not comparable with other hardware: traffic passes through user-space tunnels, which took 0.5 to 0.6 more cores per machine and gave round trips of 2 ms or more; an fsync takes under 1 ms,
on ext4 without a journal; the machines' speeds differ. Each row below is **one run**.

## Result

Commit ed318ac, default settings, 2 minutes. The closed-loop rate is that of the preload, without faults.

| Machines (cores) | Preloaded | Closed-loop uploads/s | Offered | Acknowledged/s | Upload p50 / p99, ms | Read p99, ms | Node cores | Deletions on entry nodes | Valid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 (64) | 150,000 | 4,200 | 3,000 | 2,997 | 35 / 914 | 194 | 41 | 71,258 | No: read p99 |
| 16 (128) | 440,000 | 14,000 | 7,500 | 7,490 | 22 / 698 | 77 | 70 | 176,086 | Yes |
| 32 (256) | 1,000,000 | 28,300 | 15,100 | 15,075 | 30 / 716 | 106 | 138 | 389,398 | No: read p99 of 104 and 106 in two generators |
| 64 (512) | 1,000,000 | 64,500 | 15,000 | 14,984 | 14 / 472 | 39 | 157 | 404,721 | Yes |

"Acknowledged/s" is the uploads scheduled in the 120 s that succeeded. The benchmark's own `upload_per_second` is up to 2% lower, because its clock runs until the last failure returns.
In every run all acknowledged records were read back, no read failed, and placement and prune logs of the 700 entry nodes passed. A node used 47 to 62 MiB resident.

0.10 to 0.17% of the uploads got a 503. Those that I read had 4 of 5 receipts and members not responding. Some are expected: with 6% of the nodes down at random, 0.6% of the groups have 3 members down.

## Bottlenecks

Runs of 30 s on 32 machines, with 20,000 records preloaded and 15,000 uploads/s offered. Shares are of CPU profiles of 16 or 32 nodes.

| Build | Node cores | Upload p50 / p99, ms | Read p99, ms | Garbage collection | Handshakes |
| --- | --- | --- | --- | --- | --- |
| 9862062; the shares are from a 40 s run of 84f9086 | 151 | 46 / 774 | 285 | 13% | 10% |
| 84f9086 with `peers.max_connections = 512` | 147 | 40 / 672 | 210 | | |
| 658d6aa: larger headroom for the collector | 134 | 30 / 591 | 143 | 3% | 11% |
| ed318ac: also a second forward | 132 | 27 / 554 | 153 | 3% | 6.5% |
| The same with 512 connections | 129 | 26 / 541 | 142 | | |

1. **The collector.** Its headroom was half a second of allocation. A node here allocates little, but holds 256 connections with their buffers and stacks, and marked them all twice a second.
   The headroom now grows towards the memory to mark, up to 4 s of allocation. It cost 8 MiB per busy node; an idle node keeps the minimum of 2 MiB.
2. **The fallback from forwarding.** A paused forwarder or a view mismatch led to a direct write, with up to 7 handshakes. The entry node now forwards once more first.
   The profile shows the gain; that in cores and latency is within the noise.

A wrong guess: I blamed the limit of 256 connections, which leaves 13% of the groups without a connected member. Doubling it gained 2 to 3%, so it stays.

The rest is flat: fsync 13%, Ed25519 about 11%, then socket calls and scheduling. A node sees about 100 replica writes a second, so nearly each one has its own fsync and wake-ups.
The closed-loop rates suggest that the cost per upload falls as writes begin to share them.

## Fan-out against forwarding

Runs of 30 s, except the last row.

| `replication.write_path` | Connection limit | Machines | Acknowledged/s | Upload p50 / p99, ms | Read p99, ms | Node cores | Resident MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Default | 256 | 32 | 14,989 | 27 / 554 | 153 | 132 | 50 |
| `forward` | 256 | 32 | 14,989 | 25 / 541 | 129 | 129 | 49 |
| `fanout` (84f9086) | 256 | 32 | about 1,000 | collapsed | collapsed | 185 | 61 |
| `fanout` (84f9086), few connections open at the start | 1,100 | 32 | about 7,400 | 9,178 / failed | failed | 178 | 67 |
| `fanout`, after a preload of 400,000 that opened the connections | 1,100 | 64 | 14,992 | 8 / 30 | 26 | 125 | 76 |
| Default, 2 minutes, 1 million preloaded | 256 | 64 | 14,984 | 14 / 472 | 39 | 157 | 61 |

Fan-out is the better path once a node is connected to everyone: it needs no signatures, and a paused member costs nothing. Forwarding waits 200 to 400 ms to notice a paused forwarder,
which about 5% of the writes meet, and that is its p99. Without the connections, fan-out costs up to 7 handshakes per write and collapses; both such runs were interrupted.

The default stays: fan out to a group whose members are all connected, and forward otherwise. It is the only one of these that can work at 40,000 nodes.
A network of about 1,000 nodes under steady load gets a far lower p99 from `write_path = "fanout"` and `max_connections` above its size, if its load starts gradually.

## A hedge to a second forwarder

A forwarded record of up to 64 KiB now also goes to the second-best member after 4 times the usual write latency, and at least 50 ms. `peak` was not run again. On one shared machine, alternating:

```sh
fenwick bench churn --nodes 220 --records 4400 --read-rate 440 --upload-rate 110 --duration 30s --churn 0 --idle 0 --seed N --tuning 'replication.write_path="forward"'
```

| Seeds 1, 2, 3 | Upload p99, ms | Failed of 3,300 | Overload uploads/s |
| --- | --- | --- | --- |
| Without | 627, 407, 504 | 2, 5, 1 | 3,657, 4,233, 4,082 |
| With the hedge | 185, 205, 412 | 2, 5, 1 | 3,753, 3,836, 1,271 |

The last run with the hedge also had twice the p50, so other work probably disturbed it. A cost of the hedge under overload is not ruled out: 1,000 nodes had 2,545 uploads/s before it, and 2,116 and 1,709 with it and other changes.

The failures are the same with and without. They are not caused by forwarding: their groups have 3 members down for longer than the 5 s of retries ([failed-uploads.md](failed-uploads.md)).

## Second series: 32 rings, `hour` = 10m

**The question**, which one machine with 32 cores cannot answer: do 1,000 nodes on 64 cores carry 15,000 uploads a second, also while a whole machine loses power, at twice that load, and without warm connections?
60 nodes on 4 cores need 2.1 ms for a forwarded upload, but have a sixteenth of the connections, no faults and no network.

### 64 cores

16 VMs with 5 AMD EPYC cores, with the nodes pinned to 4 of each, and 4 VMs for the generators. The build had the [pairwise receipts](upload-cost.md#pairwise-receipts) and nothing else of this series.
Each row is one run without faults and with 2,000 reads a second, on one network. Cores are from `/proc` on each VM, in 5 s intervals.

| Offered uploads/s | Acknowledged/s | Nodes, cores | Tunnels and kernel threads | Withheld by the hosts | Upload p50; p99, ms | Failed; 429 within 1 s; later |
| --- | --- | --- | --- | --- | --- | --- |
| 4,000 | 4,000 | 26.6 | 22.6 | 6.4 | 18; 562 | 0 |
| 6,000 | 6,000 | 33.5 | 26.5 | 5.1 | 40; 2,818 | 0; 7; 19 |
| 15,000 | 6,200 | 41.8 | 25.0 | 9.4 | 1,778; failed | 31,724; 1,642; 38,931 |

Every acknowledged record was read back. The start took 60 to 80 s.

- **The tunnels do not fit into the fifth core.** They and the withheld time left the nodes 42 of their 64 cores. One VM needed 2.3 times the CPU time of another, and was saturated from 4,000 a second.
- A further upload cost 3.5 ms in the nodes. The profile is flat: the store 24%, the scheduler 14%, the collector 8%, and no function above 6% by itself.
- **The overload was not refused.** An entry node held 47 uploads on average, and its link's initial window allows 460. So they queued for seconds in the processors and tunnels, members looked stalled, and the fallback to direct writes took 11% for handshakes.
  [flow-control.md](flow-control.md#a-queue-that-all-nodes-share) has the fix.
- A wrong guess: `SCHED_BATCH`, set in the middle of the second row, changed nothing (33.2 and 33.8 cores).

### 120 cores

**The remaining question:** those VMs cannot answer whether the peak survives the loss of a machine, because they do not carry it. By the rows above, 15,000 a second need 65 cores in the nodes and 45 in the tunnels, and the slowest VM 1.6 times its share.

24 VMs with 8 cores, and 4 with 4 for the generators. The nodes had `GOMAXPROCS=1`, and started on 5 cores of each VM, which gives them the devnet's timer slack of 4 ms. They then got all 8.
Each VM is a failure domain. 400,000 records were preloaded for the warm runs. About 720 random nodes outside the last VM were the entry nodes, with 2,000 reads a second, and a script applied the faults of `churn` to 250 others.
The power loss is silent: a partition, and then the loss of all unsynced writes. The VM stayed down during the read-back.

Each row is one run. Latencies are those of the successes, in steps of 12%, from `--upload-log`; read p99 is the worst generator's. **Every acknowledged record was read back in each, and each is void by read p99.** Placement and prune logs were not checked.

| Run | Offered; acknowledged per second | Cores: nodes; tunnels and kernel threads; withheld | Upload p50; p99; slowest, ms | 503 | 429 within 1 s; later | Read p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| No faults, on 5 cores, 30 s (a) | 15,000; 14,850 | 66; 46; 38 | 89; 891; 13,200 | 0 | 4,377; 199 | 1,002 |
| Power loss at 20 s of 160 (a) | 15,000; 14,930 | 66; 48; 28 | 56; 1,122; 9,400 | 0 | 10,529; 407 | 428 |
| `churn`, 120 s | 15,000; 14,940 | 67; 51; 24 | 45; 447; 9,200 | 7,729 | 0 | 261 |
| Overload, 60 s | 30,000; 25,000 | 97; 52; 22 | 501; 11,220; 28,300 | 6 | 252,355; 45,412 | 4,568 |
| Cold, 45 s | 15,000; 15,000 | 91; 49; 20 | 158; 1,122; 5,400 | 0 | 55; 0 | 889 |
| Cold overload, 45 s | 30,000; 22,000 | 105; 47; 20 | 1,413; 11,220; 24,000 | 0 | 335,089; 1,930 | 2,388 |
| `churn` and a power loss at 33 s (b) | Up to 15,000 | 72 at that rate | 56; 1,259; 11,100 | 17,483 | 89; 5 | 538 |

(a) The end-to-end window had its [first settings](flow-control.md#a-queue-that-all-nodes-share). (b) A mistake in the setup: two generators' preloads ran into the faults, so the full rate lasted only from 90 to 128 s.

- **The power loss hardly showed.** In its 5 s no upload was refused, p99 was 501 ms, and the slowest took 2.8 s. The eviction of its 41 nodes cost more: 125 s after the loss the nodes used 92 cores, 5% of the uploads got 429, and the slowest took 9.4 s.
- **The 503s of `churn`**: 7,649 named 3 members that the script had stopped. I read 48 of the other 80. Each named 2 such members, and one that had resumed at most 4 s before and was still catching up.
  In the last run 794 did not name 3. Of 48, 42 named a newcomer on the lost VM, which my script did not count, and 6 a member that had just resumed.
- **Overload is steady**: 21,600 to 27,000 a second in every 5 s, and 18,800 to 23,900 when cold. That is above every rate measured without refusals, but the best rate was not searched for, and 30,000 is only 1.2 and 1.4 times those.
  The late 429s that I read were the window's. I did not find where they had waited.
- **The hosts withheld up to half of a VM**, and the refusals that I read in the first run came from one such VM. The read latency is not separated from that, or from the tunnels.
- An upload costs 4.4 ms with the reads, faults and idle cost. The collapse of the first series is gone, but 64 cores would leave no margin even without tunnels.
- Left in overload: the inflated round trip makes parts small and dials parallel connections, at 3% of the CPU time and 12% more calls. A resumed node's first write looks like a slow disk, so it can refuse writes for a second.
