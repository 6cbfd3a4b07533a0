# K34: a member that could not be dialed kept newcomers joining

- **Found by** a tester, a model that did not write the code, at 42cce5c.
- **Symptom.** Above 200 members, a newcomer that would enter the panel of such a member stayed `joining` for good, and all nodes reported ok.
- **Cause.** An activation needs every affected member. That one kept its lease on outgoing connections, so it was never evicted.
- **Fix.** Each member dials the joining members that would enter its panel or could displace it from another, once their records have stopped changing. The newcomer then uses that connection.
- **Rejected.** A timeout: the member might be behind a partition, which is what the confirmation is for.
- **Test.** `TestUndialableMembersDialAWaitingJoiner`, `TestEveryAffectedMemberListsTheJoiner`.
- **Cost.** A slow newcomer gets up to about 50 more connections.
