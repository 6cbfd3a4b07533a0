# K44: a node with a failed disk logged deletions that it did not perform

Found by a tester, a model that did not write the code, at 42cce5c.

**Cause.** Only provers checked for a failed disk. The pruner logged its outcome and dropped the keys from the index before the store refused the tombstones.

**Fix.** A node with a failed disk starts no audit, and the commit rule deletes nothing for one that fails meanwhile.

**Tests.** `TestFailedDiskDeletesNothing` and `TestSelectDeletions`.

**Cost.** None.
