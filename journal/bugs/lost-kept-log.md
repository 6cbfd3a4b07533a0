# `fetch --all` passed although a leaver's log had vanished

- **Found by** a tester, a model that did not write the code, at 42cce5c. Both keepers replaced their disks by the documented steps, which omitted `kept-logs/`. The auditor's earlier copy had 57 of 693 deletions.
- **Cause.** The fetch visited only logs that some member offered.
- **Fix.** It reports a node that is in the mirror, has left by itself and has no kept copy, unless a marker shows that its final log was fetched. The steps list `kept-logs/`.
  A lost kept copy is not made again, and a first fetch cannot tell a lost copy from an expired one; its summary says so.
- **Test.** `TestVanishedLogOfLeaverIsReported`.
- **Cost.** One empty file in the mirror for each leaver.
- **Revoked leavers.** A revocation hides whether the node had left, so the fetch cannot tell a lost copy from an eviction. It names the node in a notice and exits 0: `TestRevokedNodeInTheMirrorGetsANotice`.
