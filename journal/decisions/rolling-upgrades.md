# Rolling upgrades

## Problem

Each release changed the wire version, so every node had to stop at once. 40,000 volunteers cannot. A node of the wrong
version was told to check its internet connection.

## Messages

| Option | Verdict |
| --- | --- |
| Protobuf, or CBOR maps with integer keys | Not built. Either rewrites every message, and the bound on allocation would have to be built again. |
| Keep arrays; skip added trailing items, and read missing ones as zero | Chosen. It adds 20 lines and no byte. Skipping counts the pending items, so it neither recurses nor allocates. |

A certificate then needs no encoding of its own. Decoding a heartbeat fell from 865-954 ns and 5 allocations to 494-674 ns
and 4 (`BenchmarkDecodeHeartbeat`, 3 runs each, on a busy machine). A certificate for one ring grew by 68 bytes.

Skipped fields are lost when a node relays a value, which would break a signature. Keeping unknown trailing items is not
enough: a newer node would append its zero fields to an older record. So a signed or relayed value has a byte string for
its later fields, which is kept verbatim.

**Wrong guess:** that the message decoder could read every saved member record. Two earlier releases saved a reach as a
list of ranges, which only the CBOR library accepts. `TestUpgradeFromRelease` failed with "damaged" tables.

The larger records changed which seeds show a false alarm after leaves, which was then an open bug: 17 of the
seeds 1 to 100 before, and 24 after, including one that a regression test uses.

A golden file has one line for each constant and field, from the type checker, so an addition only adds lines. Golden
encodings would need a sample of each message, and would miss a new message that nobody listed.

## Statements

The feature level, delegations and revocations of delegations are one type, ordered per kind and subject, so merging is
commutative and later kinds need no new mechanism. A delegation is a statement, with one signature. The level is its own
sequence number, so it cannot fall, even if the authority is restored from a backup.

| Option | Verdict |
| --- | --- |
| Put them in the member table | Every rule of the table assumes a position and a state. |
| Heartbeat digests alone | A panel is a node's neighbours, so news would need thousands of rounds to circle 40,000 members. |
| Announce to 4 random members, and repair by the digest | Chosen. The idle cost is 9 bytes per heartbeat reply. |

Only fetches carry statements. A push would send a large one 4 times to each member, and need a second code path.

## A node that is too old

It behaves as one with a failed disk, whose rules are tested: no lease, eviction, and no return until a restart. Staying
in its groups without a vote would leave them short for good. Stopping only itself is not enough, because a returner
gets its lease from the same reply that shows the new digest. So a heartbeat states the sender's highest level, and
the grantor applies the network's.

`network upgrade` tolerates 1% of outdated members. With none, one absent-minded volunteer would block 40,000.

## Handshake

ALPN tells the listener what the dialer speaks, but the dialer learns only that nothing matched. The version is therefore
also in the subject of the TLS certificate, which costs no round trip. The subject's serial number was the wrong field:
libp2p's default certificates have a random one.

## The test's second build

A build tag would leave test code in the product, and could add a field only where someone had thought of it.
`go build -overlay` patches the encoder instead, so that every struct of every message, present or future, has a further field.
