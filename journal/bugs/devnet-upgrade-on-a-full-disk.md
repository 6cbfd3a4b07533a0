# An upgraded devnet did not start a node with a full disk

- **Found by** the fault scenario `upgrade`, at 23a98cf3. It needs the first release's binary, so CI skips it. `devnet restart` failed with "no space left on device", and the node stayed down.
- **Cause.** Since writes need a token, a devnet adds `trust_local_users` to the configuration of an earlier release. It replaced the file, which needs a new block.
- **Fix.** It writes the file in place, the new end first: a reviewer saw that a longer file could otherwise lose its end. That order has no test. Nodes outside a devnet never had the fault.
- **Test.** `TestOnlyANodeOfAnEarlierReleaseGetsTrustLocalUsersAtItsStart` requires the same inode, and failed without the fix. The [final check](../decisions/final-check-bug-fixes.md) has the scenario's rerun.
- **Cost.** That one write is not atomic in a power loss.
