# Recovering the authority's ledger

## Problem

A position was the midpoint of the best gap among the ledger's certificates. From a backup that lacked one admission, `admit` chose the same midpoint again,
and the second node could never join. `admit --gateway` refused the unknown member, and `revoke` could not name it.
A newcomer also knew only the founders' addresses, so it could not join once they had left.

## Distinct positions

| Option | Result |
| --- | --- |
| Require a gateway | The authority is meant to work offline, and a table lacks nodes that have not started. |
| Random low bits | No collision, but a key that is admitted twice gets two positions even from equal ledgers. |
| **Low 24 bytes from the public key** | No collision, and repeatable. The first 8 bytes are enough for balance. |

Two nodes from different copies of the ledger can still be in one gap. That costs balance only. Ring positions end in a hash of the identity, so equal prefixes are harmless too.

## Rebuilding

Every member record carries its certificate, so `/v1/members` now lists it. The authority verifies its own signature and needs no trust in the gateway.

Revocations need more care. Signing one for each member that a gateway *calls* revoked would let any gateway revoke anyone. The gateway lists the revocation's signature instead.
Ed25519 is deterministic, so the authority signs again and keeps the result only if it is equal.

An old ledger can already have a duplicate. The network's certificate replaces it, unless that member is still joining: the gateway may be the duplicate itself.

Members that departed over 30 days ago are in no table, and stay unknown. Their certificates remain valid, and are restored when they return.

## Contacts

They are in the certificate file and not in the network file, which is published once and which every node and auditor holds. They are not signed, because a wrong contact can only fail to answer.
With 16 random active members, one is still there with a probability of 99% after three quarters of the network have left. The ledger keeps the last set for offline use.
