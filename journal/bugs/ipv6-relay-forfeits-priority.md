# A home with an IPv6 relay had no priority for a slot with IPv4

- **Found by** a tester, a model that did not write the code, at 6979674. With 1 of 3 IPv4 relays killed, 6 to 11 of 36 dual-stack homes kept only an IPv6 relay while others held two IPv4 slots, and 11 of 398 writes got 503.
- **Cause.** A node claimed [its priority](second-reservations-starve-homes.md) only without any other relay.
- **Fix.** At a relay with IPv4, only another relay with IPv4 counts.
- **Test.** `TestRelayWithoutIPv4DoesNotCostThePriorityForOneWithIt`. On processes, all 56 homes had a relay with IPv4, and none of 194 writes failed (1 run).
- **Cost.** More members lose a second reservation while the relays are full.
