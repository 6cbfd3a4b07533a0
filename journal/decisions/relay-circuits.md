# Circuits for all neighbors of a relayed node

## Problem

A node on 32 rings has about 382 neighbors. If no hole can be punched, each needs a circuit through one of its 2 relays.
In network namespaces the 249th neighbor was refused, because a connection had 128 streams. Full relays would have allowed 56:
each circuit was charged for two yamux windows of 256 KiB, so the budget held 896 circuits for 32 homes.

## Options

| Option | Verdict |
| --- | --- |
| 4 homes per relay | Not built. The network would need one public node for every two homes. |
| Smaller windows | yamux refuses less than 256 KiB. |
| A budget of 3 GiB | Not built. Stalled circuits can really fill it. |
| The home dials the neighbor on request | Hole punching does that for public neighbors, but it needs a circuit first, and two homes keep theirs. |
| **Charge a window only between two reads** | Chosen. A stream whose reader waits has an empty buffer. |

An idle stream of a member now counts 28 KiB, so a relay admits 8,192 circuits, and a connection has 512 streams. A stream whose reader is blocked elsewhere counts its whole window.
Admission no longer bounds those, so a stream is reset once they exceed the budget by 256 MiB. Streams of other keys are charged as before.

## Result

`go test ./test/nat -run EachNeighbor -nat.homes 32`, once on 3 busy cores: 32 homes behind 2 relays got 382 circuits each, 12,224 in all. The first relay had 176 MiB resident, and 49 MiB with one home.

## Limits

- The bound on a relay's windows rises from 672 to 928 MiB.
- While one of two full relays is down, the other has 256 circuits for each home, until the homes have found replacements.
- The test's neighbors send one request each. Their traffic still shares the relay's uplink.
