# A home with only an IPv6 relay raised no alarm

- **Found by** a model that read the code. Members without IPv6 could not dial such a node, and its health was ok.
- **Cause.** Any reservation cleared the alarm.
- **Fix.** After 20 s with only relays that lack IPv4, a node raises `peers cannot connect to this node without IPv6`, unless no member has a public IPv4 address.
- **Test.** `TestNodeWithOnlyAnIPv6RelayRaisesAnAlarm`.
- **Cost.** The alarm is also raised if every member has IPv6, which a node cannot tell.
- **Limit.** Such a node still joins.
