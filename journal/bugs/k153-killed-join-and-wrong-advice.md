# K153: a killed `join` could not be repeated, and `revoke` gave wrong advice

- **Found by** a model that did not write the code, with `killed_join_cannot_be_repeated.py` and `revoke_gives_wrong_advice.py`.
- **Cause.** `join` and `init` write `format-version` last, and refused their own partial output. `revoke` had one text for every unknown target, and one for every failure of the gateway.
- **Fix.** Under a lock on the directory, they remove it if every entry is one that they write and `first-start` is signed by the key there. A key from a backup has no such file, and is never replaced. `revoke` names a shortened position or a refused token as such.
- **Found in the fix.** A tester killed `join` during its check of the filesystem, whose file the list lacked.
- **Not built.** An `init` that is killed between its last file and its output is refused like a finished one. An interrupted `network init` still needs an empty directory: nothing tells its `authority.key` from a restored one.
- **Tests.** `TestCreateReplacesOnlyAnInterruptedCreation`, with two mutations, and `TestUnknownTargetGetsApplicableAdvice`.
