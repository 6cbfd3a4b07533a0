# Members without IPv4 outvoted a working IPv4 address

- **Found by** a tester, a model that did not write the code, at 2442449. Among 5 members with only IPv6, 2 relays withdrew their forwarded IPv4 addresses for whole rounds, in 3 of 3 runs.
- **Cause.** A member without a route reported a failed dial-back.
- **Fix.** It gives a third answer, which abstains. If all abstain, an address stays confirmed while the node is still seen at it. A refusal would not do: the round would have no result, and a private node would never look for a relay.
- **Test.** `TestTestersWithoutIPv4DoNotRejectAnIPv4Address`, `TestAddressThatNoTesterCanRouteStaysConfirmed`. On processes, the relays never both withdrew their addresses in 380 s (1 run).
- **Cost.** A port that is no longer forwarded stays advertised until a round asks a member with IPv4.
