# Small reads widened the read window

- **Found by** a model that did not write the code, in the [fix of K132](k132-scheduling-delay-refuses-reads.md), before its release.
- **How it showed.** A gateway with 2 Mbit/s read 60 records of 1 KiB, and then 60 to 100 records of 60 kB at once. Up to 16 reads got 429 only after 25 s, although X8 promises it at once.
- **Cause.** A first request was charged the smoothed size of earlier replies, down to 20 KiB, instead of 64 KiB. The initial window then admitted 103 reads instead of 32, which is 25 s of that link.
- **Fix.** That part is undone: a first request is charged its largest reply. K132 does not need it. In `scheduling_delay_refuses_reads.py`, none of 700 reads gets 429, and the final median is 2.9 s, as before.
- **Cost.** After small replies, 32 first requests start at once, as in aa26e3ce. More reads of a burst are refused, because fewer are admitted that end after 18 s.
- **Test.** `TestSmallReadsDoNotWidenTheInitialWindow`.

`small_reads_widen_window.py` at 2 Mbit/s, one run each:

| Burst | Refusals after 20 s | Latest refusal, s | Latest success, s | Successes | Received, MB |
| --- | --- | --- | --- | --- | --- |
| 60 | 0 → 0 | 2.1 → 7.8 | 25.0 → 13.0 | 36 → 25 | 5.9 → 3.1 |
| 70 | 0 → 0 | 14.6 → 6.8 | 22.0 → 14.6 | 43 → 28 | 5.1 → 3.4 |
| 100 | 10 → 0 | 25.0 → 11.7 | 24.3 → 22.4 | 35 → 35 | 5.6 → 5.2 |

## Hedges repeated queued replies

At 1.6 Mbit/s, the script's burst of 70 still had 1 refusal after 25 s, against 7 before. In the simulator, a burst of 140 reads after small ones still got late refusals. At 2 Mbit/s there were 29, against 36 before this fix and 13 in aa26e3ce; at 1.6 Mbit/s 14, 57 and 15. Without the small reads there was none.

Small replies left a short `tailLatency`, which followed the burst's latencies only gradually. Replies enter the link's queue in another order than their requests left, so `Link.dropOvertaken` took queued ones for overtaken. Each was then repeated, whatever the window, and the copies delayed the reads that were admitted.

- **Fix.** The limit on the growth of `tailLatency` only guards against outliers. A reply that no later request has overtaken, while 4 or more others are in flight, is none, so it sets `tailLatency` at once. The rule of `dropOvertaken` is unchanged: a hung member's late reply has been overtaken.
- **Test.** `TestReadBurstAfterSmallReadsIsRefusedEarly`. Its latest refusal comes after 4.8 s instead of 25 s, as without the small reads.
- **On real nodes,** with 140 reads on a loopback interface of 3 Mbit/s, the latest refusal came after 5.6 to 8.1 s in 6 runs. Before, it came after 10.0 to 12.3 s in 5, and after 25.4 s in one. At 4 Mbit/s neither build had a late one.
- **Cost.** After a stall of the whole link, a request to a hung member counts as overtaken later, until `tailLatency` has decayed by an eighth with each reply. With 2 of 12 members paused under 16 clients, read p99 is 35 ms with and without the fix.
