# A restart during a leave made most members step back at once

- **Found by** a tester, a model that did not write the code, at 9f7c061.
- **Symptom.** One departure timeout after a restart of all nodes during a leave or a repair, up to 7 of 9 members became `joining` together. Uploads got 503, and the leave was canceled.
- **Cause.** A restart turns a successor's unfinished cells into a catch-up. Any long catch-up caused a step back, although that gave up the votes in all other cells, to successors that were catching up too. Each node counted the others towards the minimum of 7.
- **Fix.** The node polls its groups and successors, and `voting.MayStepBack` requires a gain for the groups. Of nodes that may step back together, only those with a lower position count on the others.
- **Tests.** `TestRestartDuringALeaveCausesNoStepBack`, `TestConcurrentStepsBackKeepSevenActiveMembers` and `TestMayStepBack`.
- **Cost.** Two flags in each summary answer, and one poll per half departure timeout of a long catch-up. Where a node no longer steps back, its unfinished cells have one voter fewer until it has copied them.
- **Not covered.** A leave or an eviction that begins during the poll is [not ordered with the step back](step-back-races-with-departures.md).
- **Open.** Where 3 successors of a key restart, writes fail until one has copied its cell: `TestKnownBugRestartOfThreeSuccessorsStopsWrites`. Earlier receipts would end that, but P7 forbids a vote before the catch-up.

**Another trigger of the open case.** A tester restored 4 of 12 members from snapshots, let them step back, and restarted all nodes during the copy. Uploads to that cell failed in 4 of 4 runs. [Further steps back](steps-back-after-the-quorum.md) extended that to other cells.

**No fix within P1 and P7.** The test has 7 active members, so the group is fixed, and P1 needs 5 of them. 3 have restarted, lack saved records of the cell and cannot fetch them. P7 forbids their votes until they have, which leaves 4.
Only two changes end that. Receipts from a restarted member in keys that it has never completed would be safe for reads, since it gave them before the restart, but weaken P7.
Or the leavers join again, which cancels their operators' leaves, and makes any restart during a leave do so. Neither was built.
