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

## Still open

At 1.6 Mbit/s, the script's burst of 70 still had 1 refusal after 25 s, against 7 before. In the simulator, a burst of 140 reads after small ones still gets late refusals. At 2 Mbit/s there are 29, against 36 before this fix and 13 in aa26e3ce; at 1.6 Mbit/s 14, 57 and 15. Without the small reads there is none.

Small replies leave a short `tailLatency`, which follows the burst's latencies only gradually. Replies enter the link's queue in another order than their requests left, so `Link.dropOvertaken` takes queued ones for overtaken. Each is then repeated, whatever the window, and the copies delay the reads that were admitted.

That rule also keeps hung members from looking like a full link. After the first late reply, the two cases look the same, so it was left unchanged. `TestKnownBugHedgesOfAReadBurstDelayRefusals` shows the bug, and `TestReadBurstOnAnIdleLinkIsRefusedEarly` is its control.
