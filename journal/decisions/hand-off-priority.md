# Hand-off gets no priority over audits

The workload is `fenwick bench reclaim`. [background-rate.md](background-rate.md) describes the machine and the spread between runs.

Which limit remains, in single runs before the second and the last change of [stalled-members.md](stalled-members.md):

| Wave | Time, s |
| --- | --- |
| Default | 3.2 to 3.9 |
| On tmpfs, so limited by the processors | 2.9 |
| No load limit, no budget and two slots, so limited by the disk | 3.1, 3.3; read p99 of 11 and 13 ms |
| Without uploads; without holes | 3.1; 3.6 |

Either limit alone is above twice the roofline of 1.3 s, so both would have to fall. The profile of 63 CPU-seconds is flat apart from the proofs: 18.6 proofs, 10.6 TLS and sockets, 7.0 the Go scheduler, 5.4 storing the hand-off, 4.0 membership, 2.0 summaries.

Scheduling moved work around without a gain:

| Variant | Hand-off, s | Time, s | Read p99, ms |
| --- | --- | --- | --- |
| Hand-off jobs never wait for the load | 3.4, 3.3 | 3.5, 3.3 | 7.1, 7.0 |
| They also have their own slot | 3.0, 2.8 | 3.4, 3.3 | 8.2, 8.2 |
| The same with a load limit of 1.75 for audits | 2.5 | 4.0 | 7.5 |
| Own slot, no waits, 16 fetches per piece and commits of 16 MiB | 2.1; on a contended host 3.1, 2.8, 2.9 | 2.7; 4.0, 3.6, 3.6 | **10.3; 13.0, 11.3, 13.1** |
| 12 fetches and commits of 8 MiB alone, on that host | 3.6, 3.8, 3.8 | 3.7, 3.8, 3.9 | 7.4, 8.0, 7.4 |
| The default on that host | 4.8, 4.1, 3.8 | 4.8, 4.1, 3.8 | 10.9, 7.8, 6.8 |
| First pieces an eighth as large, so that audits start sooner | 3.5 | 3.6 | 6.8 |

The run of 2.7 s is the fastest that I have seen on a disk, and void. The deeper window may gain a little, but it doubles the bytes in flight on a home link, where it has not been measured.

Next, for the processors: the shared nonce, and provers that skip the CRC (2 CPU-seconds) until a proof fails. For the disk: fewer requests per upload, which are 2.5 per replica write now.
