# An audit directory from 42cce5c failed permanently

- **Found by** a tester, a model that did not write the code, at 1871783. It was a regression of [the markers](lost-kept-log.md).
- **Symptom.** 42cce5c had fetched a leaver's whole log, and both keepers were evicted. After the upgrade, each `fetch --all` exited 1.
- **Cause.** The fetch required a `.final` marker, which 42cce5c never wrote.
- **Fix.** A departed node without any marker or kept copy gets a notice. It remains a failure if the node is listed as a leaver and its newest batches have no deletion of a key that it was near, because that copy predates the leave. A fetch of one node now writes a marker too.
- **Rejected.** A notice for every node without a marker: that passes the copy with 57 of 693 deletions again.
- **Limit.** Nothing in such a directory shows whether the fetch ran during or after the leave, or whether an unlisted node left or was evicted. Both get the notice.
- **Tests.** `TestDepartedNodeInMirrorWithoutMarkers`, `TestFetchOfOneNodeMarksItsLogAsPending`.
