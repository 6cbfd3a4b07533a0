# K82: a node was "Healthy" while every upload failed

- **Found by** `healthy_beside_full_members.py`, at a6acd1e: 20 of 20 uploads got 507, the node was `ok`, and the network only warned.
- **Cause.** Health was only predicted, from probes, and the prediction counted a full member as one that accepts writes. No verdict used the result of a request.
- **Fix.** Two parts. The prediction counts full members, so it is right on an idle node too. And each node counts its clients' uploads and reads of the last minute, with the members that each failure names (`api.QuorumError`); a survey sums these. That covers causes that no probe predicts.
- **Cost.** One atomic addition for a success. There is no new timer or message, and a probe's reply grows by one byte. A survey computes ranges only for the members that refuse writes.
- **Rejected.** Test uploads store permanent records and cost traffic when idle. Taking the worst gateway as the network's verdict lets one bad link among 40,000 make it critical under any load. A 429 at admission is flow control that a bulk `put` can provoke, so it does not count.
- **Tests.** `TestHealthFollowsFailedRequests`, `TestFullMembersMakeKeysUnwritable`, `TestVerdictFollowsTheShareOfFailedRequests`.
