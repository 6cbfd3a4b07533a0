# A hole punch at a forwarded port blocked all direct dials to that member

- **Found by** a tester, a model that did not write the code.
- **Symptom.** 12 members behind symmetric NAT used 2 relays, which left 25 s after 2 members with forwarded ports had joined. For about 10 s, reads of saved records and writes got 503, with no member down.
- **Cause.** The end that accepts a circuit starts a punch, and takes the server role in its first 2 attempts. Through a forwarded port it reaches the peer's listener, so both ends waited for the other's handshake, for 10 s each time.
  libp2p's swarm joins calls and relay reservations to a pending dial of the same address. libp2p tries an ordinary dial first only if identify has reported a public address, which it does not for a forwarded port.
- **Fix.** A punch in the server role that has not finished after 0.5 s gets a concurrent dial in the client role from a new port. The first connection cancels the other dial.
  Reporting the confirmed addresses in identify was rejected: libp2p reads them only every 5 s, and a newcomer opens circuits before that.
- **Test.** `TestHolePunchInServerRoleConnectsToListener` and `TestDialWithFallbackKeepsOneConnection`. In the tester's script, 28 of 530 reads and 47 of 530 writes failed before the fix (1 run), and none after it (2 runs). The homes had new relays after about 1 s instead of 7 to 9 s.
  With SIGTERM to both relays, no read and 1 write failed (1 run). Without the fix, 3 writes failed in that case if the newcomers needed no punch.
- **Cost.** One more dial for each such attempt that takes longer than 0.5 s, which includes pairs whose routers allow no punch. Other dials to a forwarded port can still wait 0.5 s.
