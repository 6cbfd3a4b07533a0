# `voting` was true on a node that gave no absent vote

- **Found by** a tester, a model that did not write the code, at 6aa622b. With 45% of 40 nodes killed, unwritten keys got 503 although 5 members of their groups reported `voting`.
- **Cause.** An absent vote [needs 5 leased grants](joiner-on-a-stale-side.md), and a lease only 4. The API's reference said that such a node "can vote".
- **Change.** Only the reference: it now says that `voting` and `/readyz` do not cover absent votes. `synchronized` was already false on such a node. The 503 remains, and no status field names its cause.
- **Rejected.** Reporting `voting` as false: the node still gives receipts and proofs, and `/readyz` would take a working gateway out of service during a large outage.
- **Test.** None, because no behaviour changed.
