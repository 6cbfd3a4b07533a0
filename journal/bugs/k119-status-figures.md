# K119: the status believed silent members and space that does not exist

- **Found by** a model that did not write the code, with `domain_loss_ignores_down_members.py` and `capacity_exceeds_filesystem.py`.
- **Causes and fixes.**

| Wrong statement | Cause | Fix |
| --- | --- | --- |
| The loss of a domain stops no uploads, although a further member is down | That figure counted group members by name | It shares `computeUnwritableShare` with the figure for the present state |
| The archive has 8 times the space of its filesystems | Reports carried the configured capacity | They carry the usable capacity, measured every 30 s. Under 75% of the capacity is the warning `small_filesystem` |
| Two nodes that are cut off together name 16 healthy members as responsible | Only total silence counted as isolation | Above two thirds of silent members, the node and the survey name their own connection first |
| "Its copies matter more now" beside full neighbours | One text for every lack of a write quorum | A lack of space has its own text |
| "Healthy" before any peer has answered | The grace period of a lease was `ok` | It is a warning until a peer has answered |

- **Nodes on one filesystem** each counted all of its free space, as a tester showed. A report now has a hash of the boot ID and the device, and the free bytes, and a survey divides those among the members with one hash. Test: `TestNodesOnOneFilesystemCountItsFreeSpaceOnce`, with a mutation.
  That adds about 20 bytes to a report, and shows members which others share a filesystem. A single node cannot tell, so only the survey's summary says so. Subvolumes, datasets, macOS and nodes of aa26e3ce still count separately, and project quotas on one device count as one.
- **Not built.** `join` does not refuse a capacity above the free space: other data on the disk may be about to be removed, and scripts that do so work today. `capacity_bytes` of a node remains its quota.
- **Tests.** `TestDomainLossCountsMembersThatRefuseWrites`, `TestCapacityBeyondTheFilesystemIsMeasured`, `TestSmallSideSuspectsItsOwnConnection`, `TestFullNeighborsAreNoLostCopies`, `TestEvaluate`.

A model that did not write the fix found that `TestMemberCannotFillTheDisks` took the lacking room from the product's own capacity, so an error there cancelled out. It now takes it from `statfs`. `TestNetworkStatusCountsASharedFilesystemOnce` covers the daemon's filesystem ID and the survey on real processes.
