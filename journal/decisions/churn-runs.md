# Runs of the churn benchmark before the first release

## 50, 200 and 1,000 nodes

These are the first measurements. Commit ecb288b, one run each, on a busy machine. The smaller runs are `fenwick bench churn --nodes N --records N000 --read-rate 2N --upload-rate N/2 --duration 4m`, side by side.

| | 50 | 200 | 1,000 |
| --- | --- | --- | --- |
| Start, s | 0.7 | 2.8 | 23 |
| Idle and empty: % of a core / PSS MiB / bytes sent per second | 0.46 / 9.1 / 1,033 | 0.45 / 10.7 / 1,049 | 0.39 / 11.3 / 1,168 |
| Idle after the upload | 0.47 / 17.5 / 1,137 | 0.79 / 26.7 / 1,151 | not reached |
| Under churn: % of a core per node | 2.0 | 2.4 | not reached |
| Read p99, ms | 13.9 | 17.2 | not reached |
| Final reclaim, scaled minutes | 0.03 | 11.3 | not reached |
| Valid | yes | yes | **no** |

The CPU target is missed at every size. At 200 nodes every node connects to every other during the upload, which probably explains the memory: a heap profile of another run showed about 45 KB per connection,
and a 200-node network had 20.2 MiB about three minutes after its upload, when idle connections have closed. The 11 minutes are the eviction of the last node killed.
A 300-node run at 6a2d761 was valid too: read p99 20 ms, 11.7 scaled minutes, 17.9 MiB after the upload. 0.2% of the uploads failed at 200 and 300 nodes; the one error that was printed had 4 receipts and silent members.

## The full run at normal priority

`fenwick bench churn --idle 0` with the checker at 61fb993, once, on the dedicated machine, whose host withheld the cores for 1,635 s in all. The run was valid.

| Figure | Result |
| --- | --- |
| Start of 1,000 nodes | 17.6 s |
| Faults | 251 departures and 3,404 pauses |
| Reads | p50 1.1 ms, p99 35.9 ms, at most 550 ms; none failed |
| Uploads | p50 4.2 ms, p99 223 ms; 259 of 301,089 failed with 503. None of the checker's 26 failed writes had 2 or fewer of its group down. |
| Peak surplus in each scaled hour | 3,746, 3,912, 8,343, 3,596 and 7,807 records |
| From the last fault until no surplus | 12.1 scaled minutes |
| Cost | 14.6 cores, 13.1 GB moved, 1.9 million deletions |
| P1 to P7 | Held |

## A void full run

The same full run at 81b6194 was **void**, with a read p99 of 3,539 ms, of which 972 ms passed in the generator. The nodes used 18.2 cores, not 14.6, and 550 uploads failed. P1 to P7 held, over 2,020,945 deletions.
The host withheld the cores for 3,214 s, twice as long as before. The overload phase, which precedes every fault, ran at 1,137 uploads/s, against 2,131 before and 1,986 for this commit on the shared machine.

To look for a regression I ran 61fb993 and 0fc8f9d side by side, once, on 20 busy cores: `churn --nodes 300 --records 100000 --read-rate 600 --upload-rate 150 --idle 0 --duration 120s --seed 11`.

| | Node CPU, s | Read p99, ms | Upload p99, ms | Failed uploads |
| --- | --- | --- | --- | --- |
| 61fb993 | 402 | 35.3 | 410 | 34 |
| 0fc8f9d | 409 | 35.9 | 382 | 48 |

That points to the host. It also shows that 1,000 processes on 32 cores have little margin: the read bound does not survive a loss of about an eighth of the machine.

A shorter run on 1,000 nodes at 0735c22, `churn --idle 0 --records 200000 --duration 120s` on the otherwise idle shared machine, was valid: read p99 35.3 ms, upload p99 325 ms, 51 failed uploads, 13.1 cores,
and no surplus 11.1 scaled minutes after the last fault. The full run was not repeated.
