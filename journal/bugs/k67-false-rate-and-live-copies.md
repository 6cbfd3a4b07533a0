# K67: false rates, false live copies and too few blocked cells in the status

Found by a tester, a model that did not write the code, at 42cce5c.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Blocked pruning, or a cut-off join, showed a rate and a few seconds left for 5 minutes. | The rate was the mean of 5 minutes, whenever the progress was made. | No rate after a pause of 10 s that exceeds the time left, or twice the longest recent pause. | `TestStalledActivityHasNoRate` |
| A node that restarted while cut off showed 0 live copies of its records. | It counted itself only after a comparison. | Without a lease it counts, in its own status only, the cells that it has completed with this disk. | `TestNodeThatRestartsCutOffCountsItsOwnCopies` |
| `blocked_cells`, its metric and `network status` stopped at 64 cells per node. | The list was truncated, and its length was used as the count. | The list is whole. | `TestStatusListsEveryBlockedCell` |

**Cost.** A status grows by up to about 1 kB for each blocked cell.
