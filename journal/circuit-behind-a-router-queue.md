# A circuit stalled behind other traffic in a router

- **Found by** a tester, a model that did not write the code, at 36f1e66. On 20 Mbit/s with a queue of 900 ms and 2 unrelated TCP transfers, a relayed node saved 0 of 10 uploads of 4 MB, and served 3 of 6 reads. 42cce5c completed all.
- **Cause.** A circuit's send window shrank above a fixed delay of 500 ms, even if other traffic caused it, down to 8 KiB per round trip.
- **Fix.** Each end subtracts the queueing above 150 ms that TCP measures on its connection to the relay. In one run each, 4 of 5 uploads and 4 of 4 reads succeeded, in 10 to 21 s.
- **Test.** `TestCircuitKeepsItsWindowBehindARouterQueue`.
- **Cost.** Like a direct connection, a circuit can now fill a long router queue itself, in which its heartbeats wait too.
- **Open.** The first upload of the run got 429 after 25 s, as at f30fe8d, which had no send window. Only Linux reports TCP's round trip.
