# A gateway waited for its own hung disk

A tester, a model that did not write the code, suspected it by reading 42cce5c, and the simulator confirmed it. A gateway that held a record read it locally, without a timeout,
so the request hung with its disk while 6 other holders were idle.

**Fix.** The local read runs in a task of its own. After 1 s the gateway asks the group, and it starts no further local read of this kind until the overdue one has returned.

**Test.** `TestGatewayWithHungDiskReadsFromTheGroup`, with a mutation.

**Cost.** One task and one timer per local read, not measured. A disk that takes over 1 s moves the gateway's reads to the network.
