# Refused uploads were replicated into the space for repairs

Found by a tester, a model that did not write the code, at 42cce5c.

**Symptom.** One member with a larger disk kept the uploads that got 507. The 6 that had refused them fetched them, and then had no room to replace a damaged copy of a saved record.

**Cause.** A comparison fetches whatever any member lists, with the quota of repairs.

**Fix.** At most 2 complete members lack a saved record. So a complete node that has no room for a member's excess as uploads compares with the members that have the fewest records first, and stops once it has those of 2 complete ones.
Such a comparison changes no voting state.

**Rejected.** The quota of uploads for all missed writes would leave saved records at 5 copies beside free space.

A comparison that must complete a cell, after a restart or a change of the group, takes the same order, and stops once a rule holds with the other members counted as silent.

**Tests.** `TestRefusedUploadsStayOutOfTheRepairSpace` and `TestCompletionLeavesRefusedUploadsOut`.

**Cost.** A nearly full node waits up to 0.5 s for further summaries before it fetches.

**Open.** Where a rule needs the member with the uploads, as after a restart of the whole group, its copy may be the last of a saved record, so it is fetched.
The disks and messages are the same if the 6 refused the upload and lost power, and if 4 of them saved it and were restored from snapshots.
`TestKnownBugRestartOfAGroupFetchesRefusedUploads` is expected to fail. A joining node's copy does not postpone members either.
