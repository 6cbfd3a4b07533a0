# `fetch --all` passed without any deletion of a leaver

- **Found by** a tester, a model that did not write the code, at 1871783.
- **Symptom.** The auditor fetched before a node's first deletion. The node left, and both keepers were evicted. `fetch --all` and `verify` exited 0 without its 132 deletions.
- **Cause.** The fetch visited only nodes with a file in the directory or a kept copy. It could not require a copy, because a leaver with an empty log handed over nothing.
- **Fix.** Every leaver hands over a manifest. The fetch marks every present member, also one that does not answer, and visits every marked node.
- **Tests.** `TestLeaverWithOnlyAMarkerNeedsAKeptLog`, `TestLeaverWithoutDeletionsHandsOverAManifest`. The mock of `TestVanishedLogOfLeaverIsReported` dropped the keeper from the member list, which is now a failure of its own; the keeper stays.
- **Cost.** 3 blocks on 2 members for each such leave. The audit also fails for a marked node that had deleted nothing, if it left under an earlier release or no member accepted its manifest.
- **Limit.** A first fetch still cannot tell a lost copy from an expired one.
