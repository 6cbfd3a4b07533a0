# One slow holder delays a batch read by 3.5 s

- **Found by** a model that did not write the code. With one of 20 members on an uplink of 1 Mbit/s, `GET /v1/batch` took 3.5 s through some gateways, and the same 100 records 0.2 s one after the other.
- **Cause.** A batch waits for every holder until its timeout, without a hedge.
- **Open.** A holder that misses the timeout ranks last for 30 s, also for single reads. The first batch still waits for it.
- **A hedge that failed.** 5ebe38d3 waited for 4 times the smoothed latency of such replies, at least 0.4 s, and read the rest singly. That cut the 3.51 s to 0.42 s. But a model that did not write it found that a gateway with a downlink of 3.5 Mbit/s then returned 25 to 57 of 100 records of 60 kB, and 429 for the rest. The abandoned replies kept the downlink outside the admission of the single reads, which measured a tenth of its rate. The hedge was removed.
- **Not built.** A hedge only after another holder's reply has arrived: a short reply also overtakes a long one on a slow downlink, and a batch may have one holder. A hedge has to keep receiving the batch replies, and use them for the keys whose single reads are refused.
- **Tests.** `TestKnownBugSlowUplinkDelaysABatchRead`, `TestBatchReadOnASlowDownlinkReadsEachRecordOnce`, `TestBatchReadsAskNoLateHolder`.
