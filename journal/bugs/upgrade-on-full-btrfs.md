# The upgrade on a full btrfs never started

Found by a tester, a model that did not write the code, at 42cce5c. A node of the first release, on a btrfs without data or metadata space, exited at every start with "truncate: no space left on device". Its reserve was unused.
On any full filesystem the upgrade could not write `admin.token` either, so `leave` failed.

**Cause.** Btrfs needs space to shorten a file. The truncations of an open segment and of a torn prune log, and the creation of the token, did not use the reserve.

**Fix.** All three do, and so do the files `left` and `prune-totals`. The token is therefore created after the node has opened its quota.

**Test.** `TestRecoveryTruncatesWithTheReserve`, with a mutation. The other calls have no test of their own. **Cost.** None.
