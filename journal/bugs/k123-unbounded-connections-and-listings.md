# K122, K123: a gateway's connections, headers and listings had no bound

- **Found by** models that did not write the code. 4,500 idle connections took all 4,096 descriptors of a node, which then kept its surplus. 5,000 unfinished headers took 1,434 MiB.
  Beside 2,000 clients of `/v1/prune-log`, reads took a median of 5.8 s.
- **Cause.** The listener accepted without a limit, net/http builds a header's map while it reads, and each listing hashed up to 8 MiB without a budget.
  The read budget also missed blocks that the node returns without asking for admission, and reads that outlive their request.
- **Fix.** Connections take at most half of the descriptors, and a new one replaces the one that has waited longest. Unfinished headers share a limit of lines, and a complete one has at most 256 fields.
  Each route whose cost grows with the node's state computes one request at a time, and yields while it writes. Every block that a response reads is charged until its read ends.
- **Options that failed, by reasoning.** `netutil.LimitListener` lets idle clients lock out new ones. A cached digest is useless while the log grows, and leaves the same hashing in a member's listing.
- **Test.** `TestNewConnectionReplacesTheOldestWaitingOne`, `TestUnreadResponsesDoNotKeepTheLimitOfRequests`, `TestHeaderLinesAreBounded`, `TestCostlyRoutesRunOneRequestAtATime`.
- **Measured.** The three cases now give 2,109 descriptors and no surplus, 141 MiB, and a median below 0.01 s. The deep file that took 2,305 MiB takes 4 MiB with the new file reader.
  33 kinds of request, with files, indexes and CAR files of the worst shapes, each came from 1,000 clients for 8 s, with 7 nodes and the clients on 4 cores. The node's resident memory peaked at 368 MiB.
  Other reads got 200 or 429 with a median of at most 0.12 s, and the slowest took 0.63 s.
- **Two further causes that earlier floods showed.** Hundreds of concurrent scans of large blocks delayed reads by up to 2.3 s, and by 3.2 s with one scan for each processor, so scans now take half of the processors (`TestScansOfLargeBlocksAreLimited`).
  One flood of a symbolic link of 4 MB reached 2,755 MiB, and 8 repetitions did not. The probable cause is the collector's tuning, which can apply a small heap's GOGC to a burst. A small heap now has a memory limit of 512 MiB (`TestSmallHeapHasAMemoryLimit`).
  With alternating floods, that lowered the largest heap goal from 876 to 480 MB.
- **Cost.** A read of 1 kB takes 33 to 39 µs of the gateway's processor, against 33 to 36 µs, and a file of 16 MiB about 7 ms as before (two runs each).
- **Limit.** 7,168 clients that leave their responses unread make others get 429, each for 15 s. The node's peers and store are not affected. The copies of a symbolic link's target are not charged.
