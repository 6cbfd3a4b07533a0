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
