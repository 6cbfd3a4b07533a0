# K52: memory grew without bound behind a slow disk

Found by a tester, a model that did not write the code, at 42cce5c. The other members gave the 5 receipts, so nothing slowed the clients, and the slow node's writes queued in memory.

**Cause.** Two kinds of write outlast whatever had counted them. The table of parts dropped an idle upload after 10 to 20 s, although its write still held the record.
A request of the node to itself passed none of the transport's limits, and the gateway's ended with the quorum.

**Fix.** Each is counted until its handler returns: 256 MiB of assembled records, and 256 MiB or 2,048 local requests in each class, which also covers reads. Further ones get "busy",
for which the sender hints a repair. A limit in the store would miss the writes that wait before it, for the commit lock.

**Tests.** `TestScatteredWritesBehindASlowDiskAreBounded` and `TestRequestsToTheLocalNodeAreBounded`, each with a mutation.

**Result.** With 1 s per `pwrite` and 120 s of 4 MiB uploads, the peak resident size is 569 MiB through another gateway and 542 MiB through the node's own. Every upload was saved.

**Cost.** Such a node misses writes, and has to fetch them later. Its health stays ok.
