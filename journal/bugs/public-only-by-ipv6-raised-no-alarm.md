# A node that was public only by IPv6 raised no alarm

- **Found by** a model that read the code. Members without IPv6 cannot dial such a node while it has no relay, and its health was ok.
- **Cause.** [The alarm](only-an-ipv6-relay-raised-no-alarm.md) applied only to nodes without any confirmed address.
- **Fix.** It applies to every node that has neither a confirmed address nor a relay with IPv4. With `peers.advertise` it waits for a second round of dial-backs, because a newcomer's first may test only one address family.
- **Test.** `TestNodeThatIsPublicOnlyByIPv6RaisesAnAlarm`.
- **Cost.** A node that deliberately advertises only IPv6 is critical while any member has a public IPv4 address.
- **Limit.** Such a node still joins.
- **Regression.** The alarm took a `/dns/` name for IPv4. A tester stopped such a member in a network without IPv4, and all others became critical (2 of 2 runs). For a public node only `/ip4/` and `/dns4/` count now, which a case of the test checks. The first version of that fix also silenced the older alarm of private nodes, as a reviewer found.
- **Names.** A public node then raised no alarm if the network's only IPv4 addresses were behind `/dns/` names. After each round of dial-backs, such a node now looks up at most 16 of those, within 5 s, beginning with the last that had a public IPv4 address.
  `TestIPv4BehindANameRaisesTheIPv6Alarm` replaces the expected-to-fail test, whose name was `localhost` and so had no public address.
