# `fetch` took a forked log of the same size for unchanged

- **Found by** a tester, a model that did not write the code, on real processes at 9f7c061. 42cce5c has it too.
- **Symptom.** A node was restored from a backup and pruned the same records again. In 3 of 7 runs, `fetch --all` and `verify` exited 0, although over 100 fetched deletions were gone from the node, and as many new ones were not fetched.
- **Cause.** A rerun compared only sizes, and the same batches give the same size.
- **Fix.** A node lists the SHA-256 of its newest file, which covers the others through the hash chain. The fetch goes back from that file to one that agrees with its copy. Two branches of one size no longer share a file name.
  In 6 of 6 reruns the sizes were equal, and the fetch saved both branches and exited 1.
- **Tests.** `TestFetchDetectsAForkOfEqualSize`, `TestOwnListingHasTheDigestOfTheNewestFile`, `TestPruneLogServesOnlyItsOwnFiles`.
- **Cost.** A listing reads up to 8 MiB.
