# A copy from an earlier leave hid that a node had archived an unfetched file

- **Found by** a tester, a model that did not write the code, at 3940a40.
- **Symptom.** A node left, was audited, rejoined, filled that file and archived it. `fetch --all` exited 0 without 7,844 deletions.
- **Cause.** The kept copy counted as the node's newest fetched file, although it no longer connected to the later ones.
- **Fix.** A superseded copy does not count. If such a copy may be the mirror's newest file, it is downloaded to find that out, even at an equal size.
- **Test.** `TestKeptCopyHidesNoArchivedFile`.
- **Cost.** That download.
- **Limit.** As without a kept copy, only that run fails. From then on `verify` reports the gap.
