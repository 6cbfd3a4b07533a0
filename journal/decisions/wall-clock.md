# Connections with a wrong wall clock

## Problem

libp2p creates its TLS certificate at startup, valid from one hour earlier. A node that started 2 hours ahead was rejected by every peer until it restarted.
The validity protects nothing: the certificate is self-signed, and the node's key authenticates it.

## Options

| Option | Result |
| --- | --- |
| Detect the error, name the clock, and renew the certificate | The node stays isolated for as long as its clock is wrong. |
| libp2p's Noise | No clock, but another cipher and framing under all bulk traffic. Not tried. |
| **A certificate that is valid from 1950 to 9999** | The node works with any clock. |

`libp2ptls.New` takes no certificate template, but `NewIdentity` does. So the transport runs the handshake itself on libp2p's identity and verification, in about 60 lines that replace an existing wrapper.

## Relay reservations

By its source, libp2p's relay client refuses a reservation whose expiry, one hour ahead by the relay's clock, is in its own past. If its clock is behind instead, it renews too late and is unreachable until then.
The refusal reads `time.Now` directly, so only the relay can avoid it: reservations now last 250 years, and end with their connection.

That alone would end the renewals, which are also what restores a reservation after a relay has restarted its service. The renewal takes a clock as an option, so it gets a monotonic one
that starts in the year 9000, and renews at each check. That costs a node behind NAT two small requests a minute. A node that no longer needs its relays keeps its two slots until it disconnects.
