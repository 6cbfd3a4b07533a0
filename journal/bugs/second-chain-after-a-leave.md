# A second chain after a leave fails every audit

- **Found by** a model that did not write the code, on real processes, in 2 of 2 runs.
- **How it shows.** A node leaves, its disk is wiped, and it rejoins from a backup of its credentials. After its second leave, `fetch --all` into a new directory and both verifiers exit 1 with "has another chain", also after its revocation. By reading, that lasts while members keep the first copy: 90 days. It passes if the node keeps `prune-log/`.
- **Cause.** Members keep the whole log of each leave, and "no pruner may have two chains" does not ask whether the earlier one ended with a leave. `--accept-losses` covers heads, not chains.
- **Related cases,** from another such model. The disk of a node that has ever left and rejoined is replaced: `--accept-losses` did not help. And if `prune-totals` survived the loss of `prune-log/`, both verifiers accepted the loss, but the fetch still exited 1 with "lacks 18 deletions". By reading, a mirror also failed for good once the kept copies of the first chain had expired.

## Fix

The fetch writes an empty marker with the SHA-256 of the last file of each manifest. Both verifiers and the fetch allow an earlier chain only if its last file has exactly that content.
The verifiers date a batch only by heads of its own chain, check the start of each chain, and let no chain's expired files explain a head that follows the start of the next.
`fetch --accept-losses` takes a line with the count that a node may report as missing.

**Why a member hides no more than before.** A marker excuses only the existence of a second chain. Every recorded head must still be found, so deletions after the rejoin that the member then discards fail the audit as on one chain.
A mirror that has any of them has a file without a marker, and fails in the fetch too. What remains is entries that were never reported or fetched, which a member could always drop.

| Rejected | Why |
| --- | --- |
| Fetch only the latest chain | It discards entries, and turns their heads into losses. |
| Allow any second chain beside network logs | It would no longer report a replaced disk whose last deletions had no head. |
| Ask the network logs for the leave | The notaries can be down during it, and their logs can expire first. |

- **Cost.** One empty file for each leave. The earlier verifiers still refuse two chains, and refuse a line with a count. A rejoined node fails `verify` while its last entry is dated before the end of its first chain, if its new chain is also dated before the start of that.
- **Tests.** `TestSecondChainAfterALeavePassesTheAudit`, `TestSecondChainExcusesNoLossOfTheFirst`, `TestAcceptedLossCoversOnlyTheStatedMissingCount`, and for both verifiers `TestVerifyChainsOfSeveralLeaves`.

## Two accusations that remained

Another such model found them at 8e5bbf6e, on real processes, in both verifiers.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node left, rejoined wiped, left, and rejoined from the backup with its first chain. Once it deleted, `verify` said "another chain". | The chain that started last counted as the one in use. | One chain may lack the marker, unless another both starts and ends later. | `TestOnlyTheChainInUseNeedsNoHandOver` |
| `verify logs/ DISK/prune-log` passed, and the other order failed. | Only the directory of the first of equal copies was searched for the marker. | The marker counts beside any copy with all entries. | `TestHandOverMarkerCountsBesideAnyWholeCopy` |

Ordering by the last entry alone was rejected: it would newly accuse a rejoiner whose clock is a few minutes behind.
A member hides no more than before. It signs both times itself, so it could already make any chain the latest. It still has only one chain without a marker, and every recorded head must be found.
