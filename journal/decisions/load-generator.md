# The load generator and the benchmark harness

## Problem

The generator shares the machine with up to 1,000 nodes. It has to send on schedule to well under a millisecond, because the read bound of `reclaim`
is as low as 10 ms, and each core that it uses is missing from the nodes. The harness must also not flatter the product: the clock must not stop early,
and the validity checks must not rest on the nodes' own counters.

All figures below are from a 32-core virtual machine with a load average of 60 to 130 from other work, so only large differences mean anything.

## Sleeping until the next request

2,000 empty requests per second, three runs of one second each:

| Method | Start delay p50, ms | p90 | p99 | CPU per request, µs |
| --- | --- | --- | --- | --- |
| `time.Sleep` | 0.55 | 1.0 | 1.2-1.5 | 50-54 |
| `select(2)` with a timeout (chosen) | 0.17-0.18 | 0.25-0.28 | 0.4-1.0 | 149-163 |
| timerfd through Go's poller | 0.10-0.13 | 0.30-0.34 | 1.8-2.2 | 144-186 |

`time.Sleep` is cheap because it is late: an idle scheduler waits in whole milliseconds, and so wakes once for two requests.

Wrong guess: under real load the generator used 0.6 to 0.8 cores for 2,500 requests/s, and I blamed the runtime's monitor thread, which polls while a goroutine
blocks in a system call. A timerfd avoids that, and saved nothing, alone or under load (0.64 to 0.88 cores). Neither did GOMAXPROCS of 2 or 4 (0.60 to 0.83).
What the precise methods have in common is a wake-up per request. `select` stayed because it needs no file per operating system.

## HTTP

A pool of connections that the calling goroutine writes and reads itself, against `net/http` as the Go client uses it, with 512 closed-loop clients and 4 KiB records:

| CPU per request, µs | Pool | Go client |
| --- | --- | --- |
| Read | 63 | 135 |
| Upload, record generation included | 90 | 154 |

## Requests beyond the limit in flight

The first version failed a request when 8,192 were in flight. At 58,000 reads/s that is a stall of only 140 ms, and it voided runs with errors that no node had caused.
Now the request waits, and the wait counts as latency because the clock runs from the scheduled start. It fails only after the request timeout.

## When the clock of a wave stops

- "No node has surplus" is also true of a node that has not heard of the newcomers yet. So every node must count all members in the same round of status requests.
- Polling 48 nodes every 10 ms would add twice the benchmark's own read rate. The harness polls one lagging node at a time, and then confirms with a round of all.
- Unreclaimed bytes are the node's word, so the allocated blocks of each store are measured when the clock stops. The allowance of 96 bytes per record and 1 MiB is
  about 6% of what an old node frees at full size.

## Fitting `deep` on one disk

Seven copies of 5 million records need 39 GB. Leaving records off the peers does not work, because repair would copy them. With 8 members each key excludes exactly one, so keys can be
chosen that exclude either the measured node or the newcomer. The other six then never prune, and can share sorted segments through hard links: 12 GB at the peak, and 4 minutes.
Seeding uses writes of 32 KiB, because the store treats larger ones as hand-off batches and does not sort them.

## `home` without emulation

The development kernel has `tbf` but no `netem`, so namespaces could have limited bandwidth but not added the round trip. The benchmark drives a list of gateways instead,
and the limits come from the machines that run them. It has so far run only against unshaped nodes on loopback.

## The generator was the tail

These changes are to the instrument. The schedule, the records and the checks are the same, but **latencies and peak rates from before them are not comparable with later ones**. Use `--binary` to compare nodes.
They replace the choice of `select` above.

### A node killed at 70% of the peak read rate

`bench read --size 4KiB --interface http --duration 3s` had a read p99 of 499 ms with a node killed. The kill was not the cause: the same collapse appeared in the scenarios with a paused node and
with no fault, while a third of the machine was idle. Each row adds a change. One figure per run, on a shared machine.

| Change | Evidence | Peak, 1,000 reads/s | p99, ms: hot record | Kill | Pause |
| --- | --- | --- | --- | --- | --- |
| Before | | 70, 72 | 875, 872 | 713, 687 | 2,293, 1,370 |
| A mutex per gateway, samples per worker, no garbage per response | About 90 of 512 clients waited for a mutex; collections stopped the process 5% of the time | 121 | 705 | 620 | 391 |
| Workers claim due requests themselves | One goroutine could not wake 85,000 workers per second; thousands were idle while it was 600 ms late | 124, 105 | 20, 704 | 299, 31 | 29, 25 |
| The two changes of the next section | | 146, 138 | 295, 335 | 71, 20 | 17, 24 |
| The file descriptor table grows at the start | Each doubling blocks `socket` for about 20 ms | 142, 142, 147 | 222, 272, 17 | 13, 18, 17 | 47, 18, 19 |
| A heap ballast of 256 MiB | A collection's backlog started 7,000 dials within 400 ms | 143, 141, 147, 125 | 10, 14, 11, 17 | 11, 16, 14, 25 | 12, 19, 13, **277** |

I expected the descriptor table to end the collapses, and it did not. The last run shows that they are rarer, not gone; its trigger is unknown, and other jobs used the machine. At 100,000 reads/s any stall of 50 ms starts thousands of dials,
which take the spare capacity for several hundred milliseconds. Opening the connections in advance, or limiting the dial rate, should end that. Neither was done, because both change the offered load.

### Read p99 on a busy machine

2,000 reads/s and 500 uploads/s on the same 32 nodes, beside 42 processes that compute for 2 ms and sleep for 1.5 ms on average. Medians of 8 alternating runs of 3 s.

| Change | p50, ms | p99, ms | Start delay p99, ms |
| --- | --- | --- | --- |
| Idle workers sleep in their own threads until the next requests, instead of one scheduling goroutine | 3.0 to 2.1 | 12.8 to 10.3 | 5.4 to 3.2 |
| Up to 48 reads wait for their response in their own threads, instead of in Go's poller | 2.3 to 1.6 | 12.5 to 9.4 | 3.9 to 2.4 |

Both remove a single thread whose delays were added to every request, which independent clients would not share.

## Definitions at 38d6836

These complete [the method](../../docs/benchmark-method.md).

**Records** are an AES-CTR key stream of the seed, so they are incompressible and distinct. *Mixed* sizes are lognormal with median 2 KiB and
  sigma 1, and at least 1 KiB; 0.1% are log-uniform from 64 KiB to 4 MiB. Their mean is about 4,500 bytes.
  *Full-size* records are lognormal with median 64 KiB and sigma 1.5, from 1 KiB to 4 MiB, with a mean of 195 kB.

**The space bound.** When the clock stops, and again at the end, the blocks allocated to each store must not exceed its records' bytes plus 96 bytes per record, plus its footer cache up to 80 bytes per record, plus the larger of 1 MiB and 8 KiB per deleted record of 64 KiB or more, for at most as many as the store still holds records. At the first check, uploads that are being written count too, and data that awaits a rewrite may count twice.

**Timeouts and profiles.** A run that exceeds `--timeout` is void, and names the state and a node that lags. After its faults, `churn` waits at most 2 scaled hours, or 4 minutes if that is longer. `--profile` writes one file per second, and `go tool pprof -top profiles/node-3-*` merges them. Newcomers are numbered after the founders.

### return

Records are uploaded in random key order before the limits apply. `--impaired` pauses the neighbour that shares most.
The roofline is the time of the busiest disk or downlink, if each surplus record is read by its holder and the 6 least busy members without any seek. Impaired members read nothing. It leaves out `first_proof_seconds`.

### reclaim and prune

The load first runs for 10 s by itself. The clock omits the groups that contain both paused nodes.
The benchmark computes their ranges. It takes the counts there from the blocked cells in a node's status, or from its keys once it has pruned nothing for 1 s.

| Figure | Meaning | Target |
| --- | --- | --- |
| `handoff_seconds`, `prune_seconds` | Until the last newcomer is active and synchronized, and the rest. Newcomers take over gradually, so pruning starts during the hand-off. | |
| `deletions_per_second`, `deletions_per_cpu_second` | Over the whole wave. The CPU time is that of all nodes, hand-off and foreground load included. | |
| `bytes_moved_per_byte_freed` | Record bytes fetched or pushed, over record bytes deleted. The paused nodes free nothing, so the least is about 32/30. | At most 1.2 |
| `disk_written_mb`, `store_written_mb` | As counted by the kernel, and by the stores | |

The roofline is the larger of two bounds, from rates measured in the same run after the nodes have stopped. The bytes come from the placement rule and the
records acknowledged before the wave, not from the nodes' counters, and the foreground load is taken to be free. So is the freeing of blocks, which `disk_free_seconds` estimates from the rate of unlinks.

- Disk: the bytes that the newcomers must hold, over the best of three rates at which 4, 16 and 48 writers append 1 GiB with an fsync per 8 MiB each.
  To that it adds 6 reads of each surplus record, however many nodes prune it, at the best rate of direct reads of those files.
- CPU: hashing those bytes once and sending them over loopback TLS, plus hashing each freed byte 8 times, divided by the number of cores.

In `prune`, `roofline_deletions_per_cpu_second` counts only the 8 hashes of each record. `prune.hold_file` holds the audits back.

### upload and read

512 closed-loop clients for 10 s, fewer where their records would exceed 128 MiB. An upload case has
a fresh cluster and ends early after 1 GiB. Figures are named like `upload_4kib_http_per_second`. The CLI runs one `get` per core at a time. `kill_` and `pause_` have 2,000 reads/s or 500 uploads/s besides, and `large_` has one client per two cores.

### members and events

In `members`, only the 18 that get the node's heartbeats accept connections. The node is too small for a share, so it copies no record, and NAT traversal is off.

Among 400 idle nodes with `hour` = 2m, one node joins, another is killed and evicted, and that one returns, 4 times over. Each measurement goes on for 20 s after the event, and until no surplus is left.
`join_`, `eviction_` and `return_` followed by `cpu_seconds`, `calls`, `handshakes` or `METHOD_calls` are means per event over all nodes, less the rates of an idle minute. The targets are 6 CPU-seconds and 6,000 calls.
`start_*` are the totals of the network's start, here and in `churn`.

### churn and peak

98% of the records are uploaded in key order to members of their groups, where they share fsyncs; in random order the disk would need 13 minutes.
The last 20,000 come from 2,048 clients through random nodes, which overloads the machine.

With `--full 0.05`, 5% have no free space until the faults end, and are not killed. With `--repair-delay-bytes 1MB`, a seventh copy waits the longest delay, 4 scaled hours.

A node becomes an entry node, and a candidate for the next fault, once it votes. The load continues after the last fault until the surplus is gone. Unwritten keys are read 50 times a second, or twice with `--emulated`.

| Figure | Target |
| --- | --- |
| `hour_N_peak_surplus_count`, sampled every 6 scaled minutes (2 before efdff36d) | Levels off |
| `final_reclaim_scaled_minutes`, until no surplus is left. Deferred repairs may end later; the final checks wait for them. | At most 30 |
| `bytes_moved_per_byte_freed`, `store_bytes_read_per_byte_freed` during the faults. They include repairs, client reads and the page cache. | None; compare runs with and without `--full` |
| `idle_pss_mib`, `idle_core_percent`, `idle_sent_bytes_per_second`: means per node over 30 s after the upload, most of which is not idle yet, so use `--idle 120s`; `idle_empty_*` before it | Under 32 MiB and 0.5% |

The proportional set size divides the executable's pages among the processes; `idle_rss_mib` counts them in each.

| Figure of `--emulated` | Meaning |
| --- | --- |
| `return_N_seconds` | From the start of the process until each copy that it displaced is unlisted and its holder, paused or not, has no unreclaimed byte. Holders are polled every 0.2 s. Copies on killed nodes, and those that are needed again, drop out. |
| `return_byte_*`, `large_return_p50_seconds` | That time for each byte, and for returns that free at least half of a node's data |
| `return_untimed_mb` | Surplus in groups with two full members. It must be gone at the end. |
| `fewest_live_copy_count` | A lower bound for any record, from its acknowledgement on. A copy counts in a sample only if its node showed it before, in a receipt or a key list, and in the next key list. `fewest_running_copy_count` omits paused nodes. |
| `net_bytes_read_per_byte_freed` | By the disks, less their rate under the same load before the faults |

With `--gateway`, `entry_node_cores_used` and
`entry_node_deletion_count` cover the listed nodes only.

## Further details of the method at 99842dd

| Scaled to fit one machine | Here | Target network | Consequence |
| --- | --- | --- | --- |
| `hour` | 1m | 1h | Leases last 5 s and proofs 2 s, against real seeks and round trips. The promised 30 minutes are 30 s. |
| Data per node | 100 MB | 1.1 TB | Round trips and pauses decide the times, not bandwidth. |
| `repair_delay_bytes` | 23 MB | 250 GB | The same delay of 4 scaled hours |
| Uploads; reads per node and second | 0.01; 0.25 | 0.4; 2 | The stores grow by a fifth. |

Garage has 12 nodes that grow to 16, 7 replicas and 20,000 records. It runs with an fsync of each block but not of its index, no compression, 8 resync workers and no tranquility.
It acknowledges a write at 4 of 7, and checks no bytes before it deletes. Its rates are the best of 64 and 512 clients, and for reads also 2,048. Its deletion rate omits the fixed wait of about 610 s before the first deletion.

- **CPU and disk figures** come from the kernel. The load generator shares the machine, and takes `generator_cores_used`. A large `generator_delay_p99_ms` means that it was short of CPU, or had 8,192 requests in flight.

| Space not returned | A store may allocate its records' bytes plus 96 for each, and up to 80 for each in the footer cache. On top it gets 1 MiB or, if larger, 8 KiB per deleted record of 64 KiB or more. |
