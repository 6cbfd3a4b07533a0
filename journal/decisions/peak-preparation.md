# An upload's cost, and the next run of `peak`

## The cost today

36 nodes on 4 shared cores of an AMD EPYC VM, with 15 uploads of 4 KiB per node and second. That is crowded enough for the devnet's timer slack of 4 ms, as 1,000 nodes on 64 cores are.

```sh
fenwick bench costs --nodes 36 --duration 8s --tuning 'replication.write_path="forward"'
```

| CPU per upload, less idle, ms | Runs |
| --- | --- |
| Forwarded, except the fifth whose entry node is in the group | 3.5, 4.2, 3.8 |
| The same with `GOMAXPROCS=1` | 3.2 |
| Direct | 3.3, 3.0 |

The target is 3.2. The 5.8 ms of a6acd1e had mixed sizes, the idle cost and other settings, so they are not comparable. Nothing on this path was changed here.
A profile of 24 nodes with a slack of 250 µs and mixed sizes, at 5.7 ms with the idle cost and 50 404s a second:

| Part | Share | Why it stays |
| --- | --- | --- |
| Go's scheduler; its monitor thread | 19%; 12% | Each `pwrite` and `fdatasync` wakes the monitor. Raw calls would stop the process on a hung disk ([plain-runtime.md](plain-runtime.md)). |
| `fdatasync`; `pwrite` | 9%; 4% | The floor |
| Socket calls | 10% | The floor |
| Verifying 5 receipts; signing 7 | 4.5%; 3% | A shared key needs a key agreement with each cold member. |
| The path check | 4% | One `stat` of the whole path would save about 3%, but accept a directory that was replaced by a symbolic link, which the next start refuses. |
| Stack growth | 0.2% | [Already cut](churn-cost.md) |

So 15,000 forwarded uploads a second need about 57 cores, or 49 with `GOMAXPROCS=1`, before reads and churn. 64 cores are tight.
The remaining lever is to share messages and syncs between uploads, at the price of latency.

## Commands

8 machines with 8 cores run the nodes, and 4 more the generators. Each machine is one failure domain, because both are assigned in turn.
These commands were rehearsed with 24 nodes on 8 loopback addresses, 2 generators, and a pause and kill of one host: both runs were valid, and read every record back. [peak.md](peak.md#120-cores) has the runs on separate machines, which needed more of them.

```sh
fenwick devnet create --dir net --hosts h1,h2,h3,h4,h5,h6,h7,h8 --nodes 1000 --spares 32 --domains 8 --hour 10m --env GOMAXPROCS=1
# Copy net/ to every machine. On each of h1 to h8:
fenwick devnet start --dir net --host HOST --wait

# On each generator, with one START about 3 minutes ahead, and without --seed:
export FENWICK_TOKEN=$(jq -r .token net/devnet.json)
GATEWAYS=$(jq -r '[.nodes[:1000] | to_entries[] | select(.key % 5 != 4) | .value | select(.host != "h8")
  | "http://\(.host):\(.gateway_port)"] | join(",")' net/devnet.json)
fenwick bench peak --gateway "$GATEWAYS" --network net/network.json --records 100000 \
  --upload-rate 3750 --read-rate 500 --start-at "$START" --json > peak.json

# Cut the power of h8 at START + 40. After its boot:
fenwick devnet start --dir net --wait
```

- The 700 entry nodes leave out h8 and every fifth node. Apply the faults of `churn` to those with `devnet pause`, `resume`, `kill`, `restart` and `add`. At this `hour`, one node departs every 12 s, and a pause lasts 10 to 80 s.
- The departure timeout is 100 s, so add `--duration 4m` to include the evictions of h8.
- For the cold case, add `--rings 1 --max-connections 12` to `create`. For the overload, double `--upload-rate`.
- A request can wait 35 s in the generator and 35 s for its answer, and the read-back follows. Let a generator run in the background until it ends: the last attempt gave up after 34 s.
- `entry_node_cores_used` covers only the entry nodes. Take the total from `/proc/stat` on each machine.

| Question | Figures, for `upload` and `read` |
| --- | --- |
| The slowest requests | `_success_max_ms`, `_success_max_at_seconds`, `_success_p999_ms`, `_success_worst_window_p99_ms` |
| Did the failures coincide with the fault? | `_first_error_at_seconds` and `_last_error_at_seconds`, from `start_unix_seconds` |
| 429s within and after 1 s; other failures | `upload_refusal_count`, `upload_late_refusal_count`; `upload_failure_count` |
| Is every acknowledged record there? | `read_back_fraction` 1, and no violation other than latency |

`--upload-log` lists each upload with the members that its error names, which tells whether its group had 5 members up. Run once with only the loss of h8, where the domains should leave every group a quorum, and expect no failure.
