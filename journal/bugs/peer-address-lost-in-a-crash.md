# A killed node forgot its peers' new addresses

- **Found by** a tester, a model that did not write the code, at 3940a40. 42cce5c has it too.
- **How it showed.** Of 8 members, 2 accepted connections. One moved. A minute later the other was killed, started at a new address, and stayed isolated for good.
- **Cause.** Another member's address was saved only once per lease, so the node dialed the old one, and all others dialed its own old one.
- **Fix.** With up to 200 members, a new member or address starts a save within a second. A larger network would save all the time, and has so many members that accept connections that they do not all move within one lease.
- **What remains.** Members that move within a second of the crash, or while the node is down, as before. `peers.bootstrap` is the remedy.
- **Test.** `TestNewAddressOfAPeerSurvivesAPowerLoss`.
- **Cost.** Up to one fsync a second while addresses change.
