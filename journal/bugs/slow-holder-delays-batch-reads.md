# One slow holder delayed a batch read by 3.5 s

- **Found by** a model that did not write the code. With one of 20 members on an uplink of 1 Mbit/s, `GET /v1/batch` took 3.5 s through some gateways, and the same 100 records 0.2 s one after the other.
- **Cause.** A batch waited for every holder until its timeout, without a hedge.
- **Fix.** It waits for 4 times the smoothed latency of such replies, at least 0.4 s, or twice as long as another reply of the batch took. It reads the rest singly, and the late holder ranks last for 30 s, also for those reads.
- **Not built.** A fixed delay would repeat every batch on a slow downlink, or among hard disks.
- **Result.** The slowest batch of `slow_member_delays_batch_reads.py` took 3.51 s before, and 0.42 s after. The others take 0.02 to 0.04 s, as before.
- **Cost.** Where all replies take over 0.4 s, the first few batches are read twice, until the estimate has risen.
- **Tests.** `TestBatchReadBypassesASlowUplink`, `TestBatchReadsAdaptToUniformlySlowReplies`.
