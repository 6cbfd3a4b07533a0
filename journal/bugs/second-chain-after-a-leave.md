# A second chain after a leave fails every audit (open)

- **Found by** a model that did not write the code, on real processes, in 2 of 2 runs.
- **How it shows.** A node leaves, its disk is wiped, and it rejoins from a backup of its credentials. After its second leave, `fetch --all` into a new directory and both verifiers exit 1 with "has another chain", also after its revocation. By reading, that lasts while members keep the first copy: 90 days. It passes if the node keeps `prune-log/`.
- **Cause.** Members keep the whole log of each leave, and "no pruner may have two chains" does not ask whether the earlier one ended with a leave. `--accept-losses` covers heads, not chains.
- **No fix was tried.** The verifiers cannot see that a chain is whole, because the manifest that shows it is not among their inputs, and they count heads and lost deletions for each pruner instead of each chain. Both verifiers and the specification would change. Dropping the earlier copy in the fetch would discard entries, and turn its heads into losses.
- **Related cases,** from another such model. The disk of a node that has ever left and rejoined is replaced: `--accept-losses` does not help. And if `prune-totals` survives the loss of `prune-log/`, both verifiers accept the loss, but the fetch still exits 1 with "lacks 18 deletions", and has no flag for it. The test does not cover that case.
- **Test.** `TestKnownBugSecondChainAfterALeaveFailsTheAudit`.
