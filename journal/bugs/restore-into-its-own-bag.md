# A restore into its own bag called the bag incomplete

- **Found by** a tester, a model that did not write the code, at 4e29e7c6 (`restore_into_bag_fails.py`).
- **Cause.** The comparison of `data/` with the manifest saw the restore's temporary files.
- **Fix.** It ignores names that start with `.fenwick-partial-`.
- **Test.** `TestBagWithUnlistedPayloadFails`.
