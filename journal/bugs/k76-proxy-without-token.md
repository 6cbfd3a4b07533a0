# K76: behind a proxy without a token, anyone could write

- **Found by** a reading of the documents of 42cce5c. The manual only warned of it.
- **Cause.** A proxy's requests come from loopback.
- **Fix.** Without a token, a write that has a forwarding header is refused. A proxy or tunnel that adds no header is indistinguishable from a local client, and a token for every local write would break the documented use.
- **Test.** `TestProxyIsNoLoopbackClient`.
- **Cost.** A local proxy that adds such a header now needs a token for writes.
