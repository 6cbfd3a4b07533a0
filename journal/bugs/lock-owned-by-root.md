# `store list` as root locked out the node's user

A lead of a tester, a model that did not write the code, confirmed at f30fe8d. In a directory that had no `lock` yet, root created it with mode 0600. Every later command of the node's user failed with "permission denied".

**Fix.** A process of root gives a `lock` that it creates the owner of the directory or, if that is root, of `format-version`.

**Failed attempt.** It first gave any `lock` the owner of `format-version`. A tester showed that this locks out a node whose `format-version` root has restored. Another showed that the directory's owner alone locks out a node in a group-writable directory of root.

**Test.** `TestLockFileOfRootBelongsToTheNodesUser`, which needs root. **Cost.** None.
