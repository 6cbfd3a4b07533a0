# A read waited behind dials to silent peers

- **Found by** a model that read the transport for queues in front of a read, during the work on K131.
- **How it showed.** With 400 background calls to peers that accept a connection and never answer, a read to a live, unconnected peer failed after 15 s. It was not seen on real processes.
- **Cause.** libp2p dials 160 addresses at a time, in order of arrival. A dial holds its slot for 5 s without a TCP answer, and for 15 s at a paused peer. Among 1,000 nodes each has about 330 neighbours, so an outage of half of them fills the slots.
- **Fix.** The limit is 1,536, which is every possible neighbour at two addresses. libp2p takes it only from the environment, so the transport sets `LIBP2P_SWARM_FD_LIMIT` unless that has a value.
- **Not built.** A lower limit for background dials would leave a returner's dials to live neighbours behind those to dead ones.
- **Cost.** Up to that many sockets during an outage.
- **Test.** `TestReadDoesNotWaitForDialsToSilentNeighbors`, which fails with `LIBP2P_SWARM_FD_LIMIT=160`.
