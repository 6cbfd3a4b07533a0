# K49: one slow holder made large reads take 1 to 4 s

Found by a tester, a model that did not write the code, at 42cce5c. One of 7 holders was limited to 125 kB/s, and the others were idle.

**Cause.** No part was repeated before the first had arrived, so a slow holder that had all parts kept them. If it had more parts than the budget of repetitions, it kept the rest:
its progress in other transfers, abandoned ones included, kept it from being late for up to 9 s.

**Fix.** A read may repeat one part before any has arrived. A repetition that overtakes the original is evidence about that peer and not about the reader's link, where both would wait in one queue.
The peer is late, and loses its other parts, once its oldest request has taken 6 times as long as that repetition.

**Rejected.** Comparing a peer with the mean latency of the transfer calls every peer late behind a slow downlink, whose first parts arrive much sooner than its last.

**Tests.** `TestOneSlowHolderDoesNotDelayARead`; `TestSlowSharedLinkRepeatsFewParts` bounds the waste. With 10 real nodes, 87 of 501 reads in 5 runs took over 1 s before, and none of 756 in 7 runs after, with a maximum of 0.42 s.

**Cost.** At most one more part for each read on a slow link.
