# K28, the transport's part: expired requests were still handled

Found by a tester, a model that did not write the code, at 42cce5c, as one of the causes of an overload that sustained itself after a pause of 15% of the nodes.

**Cause.** The receiver ran the handler of every request and dropped only the late reply. It also counted the timeout from when it read the request,
so whatever had waited in a socket buffer during a pause or an overload looked new.

**Fix.** Requests and replies carry the sender's monotonic clock. `delayEstimator` takes the connection's fastest message as its zero, which gives a lower bound of each later delay without synchronized clocks.
A request past its deadline is refused before its handler starts. A suspended sender's clock stops, so its requests can seem expired: it sees that from the refusal and replaces the connection.

**Rejected.** A cancellation frame arrives behind the request that it cancels.

**Tests.** `TestExpiredRequestIsNotHandled`, `TestEstimateDelay`, `TestCallThatOnlySeemsExpiredReplacesTheConnection`.

**Cost.** 4 bytes for each frame, in peer protocol 5. A handler that has started is not interrupted.
