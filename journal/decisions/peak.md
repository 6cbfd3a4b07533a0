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

## Third series: what makes the read p99

56 nodes on 4 cores at the target's rate per node, with forwarded writes and an eighth of them cut off during the run, had a read p99 of 4.4 and 6.0 ms, and an upload p99 of 13 and 16 ms, at 2.3 and 2.0 ms per upload.
So one machine does not reproduce the 261 ms, and a lost machine is not its cause.

**The question** that only VMs can answer: how much of that latency is the VMs' own, and which setting of the setup causes it? 6 VMs with 250 nodes suffice. A probe times a TCP handshake and `GET /healthz`, which need no peer and no disk.

| 6 VMs, 250 nodes, 3,750 uploads/s; one run each | Nodes; withheld, cores | Upload p50; p99, ms | Read p99, ms | `/healthz` p99, ms |
| --- | --- | --- | --- | --- |
| Data on a loop device, as before; 20 s | 12.5; 1.6 | 9; 35 | 18 | 14 |
| Data on the VM's own disk; 20 s | 14.7; 4.7 | 10; 45 | 26 | 14 |
| That with `churn`, 40 s | 15.1; 4.1 | 10; 63 | 28 | 16 |

Each VM had the load of the 24 before. So neither that load nor the loop device, which was my guess, makes the latency.

**The remaining question** takes the full size: is it the width of 1,000 nodes, or the hosts, which withheld 13% of the cores then and 3% now? A temporary build logs the steps of each slow read.

### 24 VMs again

| No faults; one run each | Nodes; withheld, cores | Upload p99, ms | Read p99, ms | p99 of a TCP handshake; of `/healthz`, ms |
| --- | --- | --- | --- | --- |
| 30 s | 61; 36 | 1,259 | 2,506 | 224; 447 |
| 60 s, in which one VM had 2.5 of its 8 cores | 56; 30 | Failed: 21,736 got no 201 or 429 | Failed | 200; 316 |

**The hosts make the read p99.** By VM, the p99 of `/healthz` followed the withheld time: 22 ms at 0.3 cores, 224 at 2.7 and 1,995 at 3.8. In the logs of slow reads, even a hedge timer of at most 250 ms fired after 600 to 1,460.
Each VM is the entry for 4% of the requests, so one starved VM sets the p99. The failures that I read all entered at the starved one, whose nodes took their peers for silent and answered 503. Every acknowledged record was read back.

- A wrong guess: idle polling in the guests. It was off already.
- A wrong guess: that all stores sort at once. Among 32 nodes the sorts spread over 4 to 10 s, and added at most a quarter to a second's CPU time.

**The remaining question:** does the peak meet its bounds where no VM is starved? A VM needed 5 of its 8 cores, and the worst host gave 2.5, so it takes 48 VMs.

**That was wrong.** The hosts withheld 107 cores of 48 such VMs, up to 5.7 of one. The nodes used 76, `/healthz` had a p99 of 398 ms, and the generators' read p99 was 0.6 to 18 s, in one run of 30 s without faults.
0.9% of the uploads got 429, none failed otherwise, and all were read back. These hosts cannot answer the question at full size.

**What a third of the size can answer:** the failures and slowest requests during a power loss and under `churn`, and the overload. 8 VMs are the fewest that give each member of a group its own machine.

### Three changes

The runs of this series have them all.

- **A write waits for a member that is catching up.** It gave up after 5 s unless the view was changing. It now retries until its deadline while 1 or 2 members that would complete its quorum answer that they have no lease or are catching up.
  The delay grows, so 12 s take at most 30 rounds. `TestWriteOutlastsTheCatchUpOfItsFifthMember` gets 503 without it. The cost: a member that stays in that state beside 2 silent ones gives 503 after up to 25 s instead of 5.
- **A large forwarded write is hedged** if a ping that follows it has no reply after the hedge delay. That took the simulator's case from 592 to 285 ms, because the second forwarder then gave the silent member a part to relay.
  The hedge now names that member, and the case is under 150 ms. A ping before the write would cost every such upload a round trip, and miss a forwarder that stops in between.
- **The gateway asks the flow controller before it reads a body**, with the size alone. That also refuses the direct and large writes that bypass the end-to-end window. In `TestCheckAdmissionPredictsOnlyRefusals` it predicts over 90% of the refusals, and no other.

| 32 nodes on 2 busy cores and tmpfs, which carry 1,800 uploads/s; 3,600 offered for 20 s; alternating | Saved per second | 429 after 1 s |
| --- | --- | --- |
| aa26e3ce | 1,399; 1,459; 1,728 | 5.6; 1.7; 1.4% |
| With the changes | 1,582; 1,706; 1,566 | 0.7; 0.3; 0.6% |

The throughputs do not separate the builds. **At 8,000 offered to 56 nodes, which got under 3 cores of an overloaded machine, both collapsed**: to 320 a second before, and 150 after, in the worst 2 s of one run each.
The generator was catching up, at up to 16,000 requests a second. My guess is that the refusals then took the CPU, and the windows shrank for a delay that their requests had not caused.

### A third of the size

333 nodes on 8 VMs, with `write_path = "forward"`, because nearly all would be connected. Otherwise as [on 120 cores](#120-cores), with 5,000 uploads and 667 reads a second, 100,000 records preloaded, and a timer slack of 4 ms.
One run each; the first is of e3314d24, and the others of 2e013919. Every acknowledged record was read back. Placement and prune logs were not checked.

| Run | Nodes; withheld, cores | Upload p50; p99; slowest, ms | 503 | Read p99; slowest, ms | Missing keys: p99, ms | Valid |
| --- | --- | --- | --- | --- | --- | --- |
| `churn`, 120 s | 18.5; 3.5 | 14; 79; 12,300 | 1,587 | 36; 280 | 1,487; 11 failed | Yes |
| Power loss at 17 s of 180 | 17.1; 3.9 | 14; 158; 2,200 | 0 | 64; 466 | 383 | Yes |

- **No upload failed whose group had 5 members up throughout.** 1,551 of the 503s named 3 members that the script had stopped. In 36 the third had resumed during the upload, and was not down at its end.
  Locally, a node that resumes after 24 s refused writes for up to 2 s, as "too many writes waiting for its disk". No upload that started after its resumption got 503.
- **The power loss** of an eighth of the nodes: in its 5 s the p99 was 89 ms, and the slowest upload took 0.5 s. Their evictions, about 120 s later, took the nodes to 30 cores for 5 s, with a p99 of 398 ms and the slowest upload of 2.2 s. The worst 5 s of reads had a p99 of 158 ms.
- **A first run of the power loss was void**, with a read p99 of 189 ms and 137 failed uploads. I had restarted the VMs one by one with the same keys, so the new network learned of a stopped newcomer from the old one. Each failure named that member and 2 of the lost VM.
- A group can have 2 members in one of 8 domains, so the loss leaves some no margin.

With the nodes pinned to 2 cores of each VM:

| Offered per second | Saved per second | 429; of those after 1 s | Successes: p99, ms |
| --- | --- | --- | --- |
| 6,000, 15 s; the first run, on cold connections | 5,100 | 12%; 5.5% | 20,000 |
| 8,000, 15 s | 7,100 in the last 10 s | 6%; 4.6% | 7,100 |
| 10,000, 15 s | 6,000 | 33%; 4.7% | 15,800 |
| 14,000, 40 s | 5,800; 6,300 in the last 15 s | 56%; 4.8% | 17,800 |

**The overload misses its target**, with 82% of the best throughput, and 89% once it has settled. No upload failed otherwise.

- The late 429s seem to wait before the handler, behind the process's other work: `/healthz` had a p99 of 1.3 s. A shorter standing queue or a processor for the gateway might help; neither was tried.
- The first 6 s admit 12 s of queue, which gives the slowest successes.
- The inflated round trip still makes parts small and dials parallel connections: the entry nodes had 1,000 handshakes a second.
