# K76, the transport's part: one host could use up a node's sockets and buffers

Found by a tester, a model that did not write the code, by reading the manual and the code at 42cce5c.

**Cause.** Any key can connect, and the totals of inbound sockets, requests and buffered bytes were shared by all. One host with many keys could take them, after which members got no connection and heartbeats were refused.
The governor took a flow with the zero position for a local one, so the founder at that position had no limit on its waiting jobs.

**Fix.** Once half of the sockets are in use, an IPv4 address or IPv6 /48 gets only what one node needs. A fixed limit per address was rejected, because many nodes can share one.
Keys that are not members share 128 MiB for control messages and 16 MiB for the rest. A key leaves that total with its first request after the node has its record.
A peer's flow is now marked as such.

**Tests.** `TestOneHostCannotUseAllInboundSockets`, `TestKeysThatAreNotMembersCannotUseAllBuffers`, `TestPeerAtPositionZeroHasTheQueueLimit`.

**Cost and limits.** One lookup in the member table for each new peer. An outsider that fills its total delays newcomers at that node.

**Many hosts.** After that fix, 65 addresses could still hold all sockets, because a socket is admitted before its key is known. Now a new socket replaces one that no member has authenticated, from the address with the most.
Only an address with fewer of them can do so, and a lone handshake has 2 s, so a burst of members does not end its own handshakes. Each accept at the limit costs a scan of the sockets.
About 2,000 addresses that each open a socket every 2 s can still keep peers out for as long as they go on, which `TestKnownBugFloodOfHandshakesKeepsPeersOut` shows.
`TestManyHostsCannotUseAllInboundSockets` and `TestSocketsOfOutsidersGiveWayToMembers` show the fix.

**The periodic check.** A holder that asked nobody left its follower without a write whose hint was lost. Each node now asks the next 2 complete members, at twice the queries for a changed cell, and still none for an idle one.
Two dishonest members in a row can still break the cycle. `TestOneMemberCannotBreakThePeriodicCheck` shows the fix.
