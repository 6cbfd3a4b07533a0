# Anyone could write through a tunnel to a default gateway

- **Found by** a model that did not write the code, as what remained of [K76](k76-proxy-without-token.md). A tunnel or plain proxy of the node's own user passed for a local client.
- **Cause.** Without a token, the gateway trusted the owner of the client's socket. Requests also raced with the first `token create`.
- **Fix.** Every write needs a token, and the node's `admin.token` is one. A command without a token that gets 401 or 429 asks a loopback gateway for its data directory and reads that file.
  It sends the token only on a connection whose listener has answered a challenge with an HMAC of it and of the connection's two addresses. `leave` and `invite` now do the same.
  A devnet writes `trust_local_users`, also for `--binary`, and adds it to the nodes of an earlier release's devnet.
- **Options that failed, by reasoning.** The node's position is public, so any listener can claim it. The listener's user can be the caller's own, as with `ssh -L`. A proof without the addresses can be relayed.
- **Test.** `TestTunnelNeedsAToken`, `TestLocalCommandFindsTheToken`, `TestOtherListenerGetsNoToken`, and on processes `TestDefaultGatewayNeedsATokenThatCommandsFind`.
- **Cost.** A local program other than `fenwick` must send a token, and the deposit page asks for one. A command repeats its first requests, and each of its connections takes one more round trip on loopback.
  `leave` and `invite` need `FENWICK_ADMIN_TOKEN` for a node that still runs an earlier release.

## Found in the fix

A tester, a model that did not write the code, showed that a command which met the gateway's limit of requests took it for another program, and never looked for its token again. A 429 is now temporary (`TestBusyGatewayDoesNotEndTheSearchForTheToken`).
