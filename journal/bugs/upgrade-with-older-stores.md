# An upgrade believes the history of a ledger whose store is older

**Open.** A tester, a model that did not write the code, found it in 3 of 18 random runs that upgraded real directories.

A holder is evicted under edc7aa7 or 42cce5c, and its group repairs the cell. Each member then restores only `store/` from before the write, and upgrades. All 10 reads got 404, with a6acd1e, e6934d51 and 26851e6e as the new binary. Directories of a6acd1e gave 503.

**Cause.** The [generation of a store](older-store-beside-a-newer-ledger.md) came with a6acd1e. Nothing in an earlier directory shows that the store is older than the ledger, whose history the first start turns into checkpoints.

**Not chosen.** Disregarding a history without a generation. An upgrade restarts every member, so each cell near any old eviction would then answer 503 until the authority accepts those losses.

**Remedy.** Restore a data directory whole. **Test.** `TestKnownBugUpgradeWithOlderStoresHidesAnEvictedHolder`.
