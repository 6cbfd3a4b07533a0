# `voting` was true on a node that gave no absent vote

- **Found by** a tester, a model that did not write the code, at 6aa622b. With 45% of 40 nodes killed, unwritten keys got 503 although 5 members of their groups reported `voting`.
- **Cause.** An absent vote [needs 5 leased grants](joiner-on-a-stale-side.md), and a lease only 4. The status ignored that, and its health was `ok`.
- **Fix.** Without support `voting` is false, `not_voting_reason` says why, and the health has the problem `no_support`. The 503 itself is correct.
- **Not enough.** The first change only documented the difference, so no field named the cause.
- **Test.** `TestJoinerGivesAStaleSideNoAbsentQuorum`. The simulator's `isVoting` still counts such a node, so its checks that a node has stopped voting are as strict as before.
- **Cost.** `/readyz` gives 503 on such a node, although it still gives receipts and proofs.
