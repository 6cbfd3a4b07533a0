# A joiner stayed blocked among members without NAT traversal

- **Found by** a model that read the code. In network namespaces, a node with a public address and the default configuration was still joining after 2 minutes, with `peers cannot connect to this node`, when all 7 founders had `nat_traversal = false`.
- **Cause.** Such members serve no dial-backs. An inbound connection would also have counted, but the joiner dials first, and members then use its connections.
- **Fix.** A node that finds no member for a dial-back sends a dial request to 3 peers. Every node answers one by dialing the sender's advertised public addresses.
- **Test.** `TestDialableNodeJoinsFoundersWithoutNATTraversal`, which also keeps a node behind a firewall joining.
- **Cost.** One frame type in peer protocol 5.
- **Limit.** Such members report no observed address and are no relays, so a joiner behind a router needs a forwarded port and `peers.advertise`. Its alarm says so.
- **Rejected.** Trusting a public address without a dial, which would activate nodes behind firewalls.
