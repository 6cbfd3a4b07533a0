# Peer connections took every descriptor under a low limit

- **Found by** a model that did not write the code: one of 20 members ran under `ulimit -n 70`, and 4 nodes joined.
- **How it showed.** Every request to that gateway timed out for good, including `/v1/status` and `leave`, while the member stayed active. A node needs about 47 descriptors and one for each peer, so a limit of 1,024 would fail only once the network has grown.
- **Cause.** Only the gateway's connections were sized by `RLIMIT_NOFILE`, and no page stated a minimum.
- **Fix.** A node refuses to start below a hard limit of 4,096, and says how to raise it. Half of that covers the connections that the defaults keep open.
- **Not built.** Sizing the peers' connections by the limit: a node must reach every neighbour, so it would fail reads instead.
- **Cost.** A node of a small network that ran with a lower hard limit needs a higher one.
- **Limit.** A raised `peers.max_connections`, or a burst of over 2,000 sockets, needs more than the minimum.
- **Test.** `TestNodeRefusesALowDescriptorLimit`.
