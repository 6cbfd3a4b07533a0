# K76: behind a proxy without a token, anyone could write

- **Found by** a reading of the documents of 42cce5c. The manual only warned of it.
- **Cause.** A proxy's requests come from loopback.
- **Fix.** Without a token, a write that has a forwarding header is refused. A proxy or tunnel that adds no header is indistinguishable from a local client, and a token for every local write would break the documented use.
- **Test.** `TestProxyIsNoLoopbackClient`.
- **Cost.** A local proxy that adds such a header now needs a token for writes.

## The user of the client's socket

nginx from 1.29.7 on, and every TCP tunnel, send the same bytes as a local client. So the evidence must come from outside the request.

| Option | Verdict |
| --- | --- |
| `init` generates a token, which local commands read | Complete for new nodes, but leaves old ones open. It breaks every program that creates a node with the defaults and posts to it, as 8 of the black-box scripts do. |
| A token unless `hour` is shortened | 6 of those scripts use the default `hour`. |
| Refuse a process that has other network sockets | A browser, or a program that downloads and then uploads, would be refused at random. Finding the process scans `/proc`. |
| **Only the node's own user writes without a token** | Chosen. That user can read `admin.token` anyway. It applies to old nodes too. |

One `sock_diag` lookup per write takes 8 µs. A closed socket reports user 0, and a lookup without a match returns a listener: both are refused.
`/proc/net/tcp` would list every socket for each write, and can skip one.

**Cost.** An operator whose node has a user of its own needs a token, `sudo -u fenwick` or `gateway.trust_local_users`. So does everyone on macOS. A devnet sets that option, unless its nodes run another binary on Linux: releases reject the key.
That alone did not repair `bench --binary`, because they also reject version 3 of the network file. So that binary now creates the devnet itself.

**What remains.** A tunnel, or an unmarked proxy, that runs as the node's user, such as `ssh -R` beside a node that was started by hand. Its requests and its socket equal those of the scripts above, so only a mandatory token ends that.
[A later fix](writes-through-a-tunnel.md) replaced this one, and requires a token.

**A later review** found no further option. The remote client chooses every byte that a tunnel forwards, `Host` included. The name of the socket's program would only list known tunnels, and a tunnel can be the same interpreter as a script.
