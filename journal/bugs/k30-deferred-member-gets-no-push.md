# K30: one unreachable peer made pruning wait for a deferred repair

Found by a tester, a model that did not write the code, at 42cce5c.

**Cause.** A deferred member reported that it was fetching the cell. The pruner therefore withheld for 8 passes the push that would have ended the deferral.

**Fix.** A member reports that only once the copy is due.

**Test.** `TestDeferredMemberAcceptsPushesAtOnce`.

**Cost.** A deferral ends at the first inventory that lacks holders, as the protocol says.
