# One member kept an old address confirmed

- **Found by** a model that did not write the code, in a [NAT test that failed now and then](nat-test-old-address-reachable.md).
- **Symptom.** Six routers got new addresses, and only the seventh still reached their old ones. The six nodes logged `no_quorum`, and published no new address in 2 minutes.
- **Cause.** A node learned its router's address only on its main connections. Its one connection was older than the change, so it saw the old address, and that member's dial-back confirmed it.
- **Fix.** After a failed dial, a node opens new connections to the 3 members that it has last heard from, and asks for its address. An unknown one starts a round of dial-backs, which must confirm it as before.
- **Test.** `TestNewAddressIsPublishedAlthoughOneMemberConfirmsTheOld`. In 32 runs, all nodes knew all new addresses after 10 to 21 s.
- **Cost.** Two frame types in peer protocol 5, and up to 3 handshakes in 10 s while a node's dials fail, as they do while a neighbour is down.
- **Failed attempt.** Random members and the usual 10 s between rounds took up to 28 s.
