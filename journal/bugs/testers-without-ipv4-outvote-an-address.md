# Members without IPv4 outvoted a working IPv4 address

- **Found by** a tester, a model that did not write the code, at 2442449. Among 5 members with only IPv6, 2 relays withdrew their forwarded IPv4 addresses for whole rounds, in 3 of 3 runs.
- **Cause.** A member without a route reported a failed dial-back.
- **Fix.** It gives a third answer, which abstains. A refusal would not do: the round would have no result, and a private node would never look for a relay.
- **Test.** `TestTestersWithoutIPv4DoNotRejectAnIPv4Address`.
- **Second fix.** A round in which all 3 testers abstained still rejected the address. One tester now has IPv4, if any connected member has: `TestRoundHasATesterWithIPv4`, which covers only the choice.
  Without such a member the address is still rejected, because the node must look for a relay if its IPv6 address fails too.
- **Failed attempt.** ccd8835 counted such a round as a success while the node was still seen at the address. Another tester found that nodes which had lost their port forwarding then took no relay for 10 minutes (3 of 3 runs), and that it missed nodes with `peers.advertise`. That part is undone.
