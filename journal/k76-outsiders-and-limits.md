# K76, the transport's part: one host could use up a node's sockets and buffers

Found by a tester, a model that did not write the code, by reading the manual and the code at 42cce5c.

**Cause.** Any key can connect, and the totals of inbound sockets, requests and buffered bytes were shared by all. One host with many keys could take them, after which members got no connection and heartbeats were refused.
The governor took a flow with the zero position for a local one, so the founder at that position had no limit on its waiting jobs.

**Fix.** Once half of the sockets are in use, an IPv4 address or IPv6 /48 gets only what one node needs. A fixed limit per address was rejected, because many nodes can share one.
Keys that are not members share 128 MiB for control messages and 16 MiB for the rest. A key leaves that total with its first request after the node has its record.
A peer's flow is now marked as such.

**Tests.** `TestOneHostCannotUseAllInboundSockets`, `TestKeysThatAreNotMembersCannotUseAllBuffers`, `TestPeerAtPositionZeroHasTheQueueLimit`.

**Cost and limits.** One lookup in the member table for each new peer. With default settings, 65 addresses can still hold all sockets, and an outsider that fills its total delays newcomers at that node.
`TestKnownBugManyHostsUseAllInboundSockets` is expected to fail. A socket is admitted before its key is known, so a fix would have to close other sockets to make room.

**The periodic check.** A holder that asked nobody left its follower without a write whose hint was lost. Each node now asks the next 2 complete members, at twice the queries for a changed cell, and still none for an idle one.
Two dishonest members in a row can still break the cycle. `TestOneMemberCannotBreakThePeriodicCheck` shows the fix.
