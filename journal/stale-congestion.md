# Open: a measured congestion outlasts its cause

- **Found by** simulator seed 7102421 on 32 rings at 6aa622b. After the replacement of every member, a record still had 6 copies 2 minutes after the last fault, and 43 s after the last leave.
- **Cause.** Only pings and heartbeats change the estimate, by 1/16 each. Several nodes had reached 250 to 600 ms around the leaves, and still had 50 to 70 ms half a minute later, on an idle network.
  With any congestion a node compares its complete cells one at a time, and up to 800 were waiting. Why the estimate rose was not traced; [timeouts count as samples](k28-overload-sustains-itself.md).
- **Probably the same.** A tester, a model that did not write the code, got 429 instead of 503 for about 290 requests during partitions.
- **Not tried yet.** Letting every reply lower the estimate, or pinging while it is positive. Both change how an overload ends, and need the runs of K28.
- **Test.** `TestKnownBugCongestionOutlastsFastReplies` is expected to fail.
