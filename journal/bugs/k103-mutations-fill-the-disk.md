# K103, K105: the mutations filled the disk, and any failure counted as a detection

- **Found by** a run of CI that failed with "no space left on device", and by a review by a model that did not write the code.
- **Cause.** Each mutation recompiled its package and all dependents into the shared build cache, which Go trims after 5 days: about 20 GB in a run. A detector's failure counted whatever its cause.
- **Fix.** The unmutated tests are compiled once. Each mutation then builds in a hard-linked copy of that cache, and its new files are removed at its end. A failure counts only if its output shows no exhausted resource of the machine, and the same test then passes without the mutation. For a check of the simulator, the control is the seed that failed.
- **Not built.** A fresh copy for each mutation links every file of the user's cache 900 times, so the copies are pooled. A control over all 1,000 seeds would take 300 CPU-seconds for each check.
- **Limit.** A detector that fails at random can still fail once with the mutation and pass its one control.
- **Tests.** `TestBuildCacheKeepsNoOutputOfAMutation`, `TestDetectorRequiresTestFailure`, `TestExhaustedResourceIsNoDetection`.
