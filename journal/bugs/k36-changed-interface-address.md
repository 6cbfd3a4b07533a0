# K36: without NAT traversal, a new IP address was never published

Found by a tester, a model that did not write the code, at 42cce5c. Writes through four moved nodes failed while health was ok.

**Cause.** Only NAT traversal watched the addresses.

**Fix.** Every node that listens on an unspecified address, and has no `peers.advertise`, reads its interfaces every 5 s and publishes a change.

**Test.** `TestChangedInterfaceAddressIsPublishedWithoutNATTraversal` in `test/nat`.

**Cost.** One wake-up every 5 s.
