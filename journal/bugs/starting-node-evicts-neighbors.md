# A starting node closed its connections to its neighbours

- **Found by** a model, from the counters of a run on 1,000 nodes (K130): a returner with about 330 neighbours made 1,240 handshakes.
- **Cause.** The transport exempts neighbours from `peers.max_connections`, but asked for them only at a sweep, and the first one follows the start by 15 s. Until then each connection above 256 replaced another.
- **Fix.** It asks again before it evicts for a new connection. The node caches the answer for each view.
- **Result.** 330 handshakes instead of 919 [among 300 nodes](../decisions/process-costs.md#changes), and no cost that showed.
- **Test.** `TestNeighborsFoundSinceTheLastSweepStayConnected`.
