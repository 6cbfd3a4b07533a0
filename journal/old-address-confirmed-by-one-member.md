# Open: one member keeps an old address confirmed

- **Found by** a reviewer, a model that did not write the code, in a [NAT test that failed now and then](nat-test-old-address-reachable.md).
- **Symptom.** Six routers got new addresses, and only the seventh still reached their old ones. The six nodes logged `no_quorum`, and published no new address in 2 minutes. They recover once the old addresses stop working.
- **Cause.** A node learns its router's address only from the members that it is connected to, on those connections. Its one connection was older than the change, so it saw the old address, and that member's dial-back confirmed it.
- **Not tried.** Observing the address on a new connection in each round. That needs the observation protocol on connections that libp2p's host does not manage. It also needs a new trigger: rounds are 2 minutes apart unless a new main connection shows another address, and these nodes get none.
- **Test.** `TestKnownBugOneMemberKeepsAnOldAddressConfirmed` is expected to fail.
