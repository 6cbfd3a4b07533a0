# K173: repairs of damaged copies left no trace, and blocked cells had no cause

Found by a tester, a model that did not write the code, at 216cdb68.

## The count

**How it showed.** A node started with 270 overwritten records, and replaced them in 2 s. It then had no problem and `fetched_bytes` of 0, although the advice for damage is "If the number keeps growing, check the disk".

**Cause.** The only figure was the number of copies that are damaged now. The replacer reads through the coordinator, past the counter of comparisons.

**Fix.** The store counts each write that replaces a damaged copy. The monitor saves the total and the time of the last one in `damage-totals`, within 5 s and with an fsync.
`status` and the metrics show the total, and the notice `replaced_records` takes it to the dashboard and `network status` for 31 scaled days. The replacer's reads count as fetched.

| Rejected | Why |
| --- | --- |
| Count in the replacer | An upload, a push and a hand-over replace copies too, and a read error that passes is no replacement. |
| A version 2 of `prune-totals` | 216cdb68 would read it as zero after a rollback, and the remedy for a lost prune log deletes that file. Both files share their code. |
| A warning | The node is whole again, and nothing but deleting the file would end it. |

**Limits.** A record that is lost with its file is fetched by a comparison, and counts only in `fetched_bytes`. A crash can lose the last 5 s of the count.

## The cause of blocked cells

**How it showed.** `network status` said "32 cells lack proofs from no member" about a pruner with damaged copies.

**Cause.** A report had only the number of blocked cells and some of their blockers. Every cause without a member read like that, such as a slow prune log or a failed disk, and beside other cells it was blamed on their members.

**Fix.** The report's extension has the number of cells without a blocker, and their most frequent reason. That ends before the text of an error, which may have local paths. For a node of 216cdb68, the line refers to its own status.

**Tests.** `TestCountOfReplacedCopiesOutlastsRestarts`, `TestTotalsOfEarlierReleasesAreRead`, `TestSurveyNamesTheCauseOfCellsThatNoMemberBlocks`, `TestBlockedNodeNamesMembersOrACause`.

On 9 processes with the real hour, one of them of 216cdb68, a node started with 226 overwritten records. It showed 226 replacements and 22.6 MB fetched, and 226 again after a kill. The survey of 216cdb68 listed its notice too.
