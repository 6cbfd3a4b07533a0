# K120: repeated uploads crashed a node with a slow disk

Found by a tester, a model that did not write the code, at aa26e3ce. 64 clients repeated uploads while one node's disk gave 500 reads a second. It exited after 37 s with 4,915 threads.
The review had also found the disk half of K136: requests waited for the disk without a timeout, and a hung read went unnoticed.

**Cause.** Each blocked disk call holds a thread. `Put` verified each duplicate with a direct read, and only the write backlog, up to 13,107 requests, limited that.

| Disk call that a client or a peer can cause | Before | Now |
| --- | --- | --- |
| Verification of a duplicate | No limit | `ReadDuplicate`, 64 |
| `stat` of an absent vote or a signed miss | No limit | `ReadMetadata`, 64 |
| Prefetch of a large record's first block | 64 more each second | `ReadPart`, skipped without a free permit |
| Listing or reading a prune log for a peer | No limit | `ReadLog`, 32 |
| Record, part, digests, confirmation, repeated scattered write | 256, 32 and 16, without a timeout | `ReadRecord`, `ReadPart`, `ReadWhole` |
| New records, and probes | One writer for each of 6 lanes, and one probe | The same |
| Proofs, signed receipts, hand-off | Their own queues, with timeouts | The same |
| Member table, statements, kept logs, notary and registrar | One writer each | The same |

The gateway's own files (tokens, access log, `/v1/prune-log`) are part of K123 and K125.

**Fix.** `diskhealth.Monitor.RunRead` has the permits of every class. A request that waits 10 s is answered "busy". Reads are timed too, and one counts as hung once it has been the oldest for 20 s.
`crash.log` keeps the output of a crash. The devnet already recorded the exit status.

**Rejected.** One pool for all classes: absent votes and small records would wait behind large parts. The plain age of a read: clients could make a working disk look failed by filling its queue.

**Later.** A request [no longer waits](k136-expired-requests-reach-the-disk.md) beyond its caller's deadline.

**Cost.** A cached read of 4 KiB takes 4.2 µs instead of 3.8 (medians of 3 runs of `BenchmarkRead` on a shared machine), and a batch is unchanged within the noise. The script now peaks at 76 threads.

**Tests.** `TestRequestsBehindBlockedReadsAreBoundedAndAnsweredBusy`, `TestOneHungReadIsReportedWhileOthersFinish`, `TestLongQueueOfReadsIsNoHang`, `TestCrashOutputSurvivesLaterStarts`, and the mutations `readlimit`.
