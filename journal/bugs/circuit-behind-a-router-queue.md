# A circuit stalled behind other traffic in a router

- **Found by** a tester, a model that did not write the code, at 36f1e66. On 20 Mbit/s with a queue of 900 ms and 2 unrelated TCP transfers, a relayed node saved 0 of 10 uploads of 4 MB, and served 3 of 6 reads. 42cce5c completed all.
- **Cause.** A circuit's send window shrank above a fixed delay of 500 ms, even if other traffic caused it, down to 8 KiB per round trip.
- **Fix.** Each end subtracts the queueing above 150 ms that TCP measures on its connection to the relay. In one run each, 4 of 5 uploads and 4 of 4 reads succeeded, in 10 to 21 s.
- **Test.** `TestCircuitKeepsItsWindowBehindARouterQueue`.
- **Cost.** Like a direct connection, a circuit can now fill a long router queue itself, in which its heartbeats wait too. Only Linux reports TCP's round trip.

## Open: the first upload can exceed its 25 s

The first upload of a run takes about twice as long as later ones, and gets 429 if that exceeds 25 s. The runs below were on a shared machine, up to 11 at a time.

| Build | First uploads saved | Their seconds |
| --- | --- | --- |
| 42cce5c, whose failures are 503 | 3 of 5 | 19 to 21 |
| With the fix above | 4 of 6 | 20 to 25 |
| Also pings of 10 s, and no stall within 3 s of progress, while large requests are pending | 1 of 5 | 20 |
| Instead, the queueing delay postpones no repeated part once most relays are idle | 6 of 8 | 16 to 24 |

Neither change showed a gain, so neither was kept. Request counters showed two causes:

- Pings of 2 s time out behind the node's own parts, so relays look stalled, and parts or the whole record are sent again.
- Without that, every part had been sent after about 15 s, and none was repeated in the remaining 10. A repetition waits for 3 times the median latency of a part, which is seconds here.

`TestUploadBehindARouterQueueSurvivesASlowConnection` models the second with one slow connection.

**Fixed in the simulator** with [the flow controller](../decisions/flow-control.md). The runs on real processes were not repeated, and a queue of over 2 s still times pings out.
