# `show` dropped the deletions that only the auditor still had

- **Found by** a tester, a model that did not write the code, at 42cce5c. A node was restored from a backup and pruned again. Once its new file was the longer one, 165 of 319 deletions were no longer printed. Each fetch also added a conflicting copy.
- **Cause.** `show` read only the longest copy of a file, even if the copies diverged.
- **Fix.** It adds the batches that only another copy has. A conflicting copy replaces those that it extends.
- **Test.** `TestForkedLogShowsBothBranches`.
- **Cost.** None.
