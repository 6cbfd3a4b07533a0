# One slow holder delays a batch read by 3.5 s

- **Found by** a model that did not write the code. With one of 20 members on an uplink of 1 Mbit/s, `GET /v1/batch` took 3.5 s through some gateways, and the same 100 records 0.2 s one after the other.
- **Cause.** A batch waits for every holder until its timeout, without a hedge.
- **Fix.** Once a reply is late by 0.5 s and 4 round trips, not counting the holder's time on its disk, another holder gets a batch request for one of its keys. Each round that ends within 0.2 s and 4 round trips is followed by one with 4 times as many. The first slow round ends the hedging, because then the downlink is the cause. The late reply stays in use, and no single read starts before the end. A late holder ranks last for 30 s.
- **Result.** `slow_member_delays_batch_reads.py`: the slowest batch takes 0.52 s. `batch_read_fails_on_slow_downlink.py`, which showed the regression below: 4 of 4 batches are complete, in 16.5 to 18.0 s. Without the hedge, 3 took 16.8 to 19.1 s, and one returned 32 of 100 records.
- **Cost.** On a slow downlink, a batch repeats the records of its prompt rounds and of one more: one record, if that takes over 0.2 s.
- **A hedge that failed.** 5ebe38d3 waited for 4 times the smoothed latency of such replies, at least 0.4 s, and read the rest singly. That cut the 3.51 s to 0.42 s. But a model that did not write it found that a gateway with a downlink of 3.5 Mbit/s then returned 25 to 57 of 100 records of 60 kB, and 429 for the rest. The abandoned replies kept the downlink outside the admission of the single reads, which measured a tenth of its rate. The hedge was removed.
- **Not built.** A hedge only after another holder's reply has arrived: a short reply also overtakes a long one on a slow downlink, and a batch may have one holder.
- **Tests.** `TestSlowUplinkDoesNotDelayABatchRead`, `TestBatchHedgeAddsOneRecordToASlowDownlink`, `TestBatchReadOnASlowDownlinkReadsEachRecordOnce`, `TestBatchReadsAskNoLateHolder`.
