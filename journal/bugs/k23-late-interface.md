# K23: a node whose interface came up late was never reachable

Found by a tester, a model that did not write the code, at 42cce5c. A newcomer with a forwarded port stayed `joining`.

**Cause.** libp2p caches the interfaces' addresses for a minute, and discards what peers observe on a connection from an unknown one. No observation was repeated.

**Fix.** The transport reads the interfaces itself, and asks members for its address in each dial-back round (see [K20](k20-forwarded-ports-restart.md)).
The search for a UPnP gateway had the same fault: it ran only at the start. It is now repeated each minute while the node needs a mapping.

**Tests.** `TestOneMemberConfirmsTheAddressesOfAForwardedPort` and `TestPortIsMappedWhenTheGatewayStartsLate` in `test/nat`.

**Cost.** One UPnP search a minute from each node that is not public.
