# A measured congestion outlasted its cause

- **Found by** simulator seed 7102421 on 32 rings at 6aa622b. After the replacement of every member, a record still had 6 copies 2 minutes after the last fault, and 43 s after the last leave.
  A tester, a model that did not write the code, also got 429 instead of 503 for about 290 requests during partitions, probably for the same reason. That run was not repeated.
- **Cause.** Only pings and heartbeats changed the estimate, by 1/16 each, and a node without replies kept it for good. Several nodes had reached 250 to 600 ms around the leaves, and still had 50 to 70 ms half a minute later, on an idle network.
  With any congestion a node compares its complete cells one at a time, and up to 800 were waiting.
- **Fix.** A congestion ends once 6 requests in a row, of any method, have shown no queue, and none has shown one for a second. A request shows none if its reply is within 60 ms of the idle round trip,
  or if it fails while nothing has arrived from any peer for 5 s. The seed now converges 10 s after its last fault.
- **Rejected.** Letting each fast reply lower the estimate: slow replies to other methods cannot raise it, so a busy node would measure its fastest replies. Pinging while it is positive adds to an overload.
- **Test.** `TestCongestionEndsWithItsCause`.
- **Cost.** A node that is paused or starved for over 5 s, and whose requests all time out, can forget a real congestion. It measures that again from the next late replies.

## On links with jitter

- **Found by** seed 219 at 7761296a. During a one-way cut, a node heard its peers while its own requests timed out, and measured a congestion of seconds. 8 s after the cut had ended, it still shed its clients' writes, although every reply took about 100 ms.
- **Cause.** The round trips varied by up to 120 ms, so no 6 in a row were within 60 ms of the idle one.
- **Fix.** A streak needs delays of at most a quarter of the estimate, or 60 ms if that is more, and lowers the estimate to the longest of them. Up to an estimate of 240 ms that is the earlier rule.
- **Test.** The case `writes with jitter`. The other cases keep their bounds.

## After a partition

- **Found by** `history_check.py` at f9a6f465 and e39163f1. About 3 s after a partition of 10 s had healed, 7 to 13 reads through the reconnected node took 2.51 s, and one upload got 429. It failed in 3 of 3 runs, in 1 of 2 at aa26e3ce, and not in one run of a6acd1e.
- **Cause.** A timeout counts as a late reply if a request of the peer has arrived meanwhile. The heartbeats and pings that the partition had lost timed out just after it, when the peers' requests arrived again. In a traced run, 101 of them raised the estimate to 3.3 s, so the node shed its clients' calls.
- **Fix.** A timeout is no sample if the request was sent before the end of 5 s without any arrival. The script then passed 2 of 2 runs.
- **Left.** Shorter partitions and one-way cuts still raise the estimate, until a prompt reply ([K135](k135-one-way-cut-counts-as-congestion.md)) or a streak of short delays lowers it. The effect on `bench churn` at full length was not measured.
- **Test.** `TestRequestsLostInAPartitionAreNoCongestion`.
