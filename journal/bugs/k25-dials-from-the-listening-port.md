# K25: pairs stayed disconnected for up to 50 s after an outage

Found by a tester, a model that did not write the code, at 42cce5c. With some founders unforwarded, nobody voted for 45 s.

**Cause.** Every dial left from the listening port, so all connections of a pair had one 4-tuple. A dial met the peer's own waiting socket, or a router's entry for the lost connection.

**Fix.** Only hole punching dials from the listening port. It offers the observed IP address with that port.

**Test.** `TestDialDoesNotCollideWithThePeersDial` in `test/nat`.

**Cost.** A router that maps the listening port to one fixed other port can no longer be punched, so such pairs stay relayed. The manual promised hole punching only for routers that keep the port.
