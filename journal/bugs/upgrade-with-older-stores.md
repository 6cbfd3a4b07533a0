# An upgrade believes the history of a ledger whose store is older

A tester, a model that did not write the code, found it in 3 of 18 random runs that upgraded real directories.

A holder is evicted under edc7aa7 or 42cce5c, and its group repairs the cell. Each member then restores only `store/` from before the write, and upgrades. All 10 reads got 404, with a6acd1e, e6934d51 and 26851e6e as the new binary. Directories of a6acd1e gave 503.

**Cause.** The [generation of a store](older-store-beside-a-newer-ledger.md) came with a6acd1e. Nothing in an earlier directory shows that the store is older than the ledger, whose history the first start turns into checkpoints.

| Option | Verdict |
| --- | --- |
| Leave it, and tell operators to restore a directory whole | The first choice, because of the cost below. It left a wrong 404. |
| Compare the times of the store's files with the table's | Rejected by reading. Those releases write no store file periodically, so an idle store looks old, and a renamed copy or a snapshot keeps its times. |
| Disregard a history whose generation is zero | Failed `TestOutageAfterAnOldDepartureRaisesNoAlarm`: a6acd1e saves zero too, after a comparison with an empty store. |
| **A history in a format without the generation resolves nothing** | Chosen. Nothing else in the directory shows that the store has the evicted member's records. |

**Cost.** An upgrade restarts every member. So after one from those two releases, a cell near a member that is still evicted answers 503 for missing keys, with a `possible_loss` alarm, until that member returns or the authority accepts its loss.
Saved records stay readable. That was [already so](upgrade-soon-after-an-eviction.md) for some evictions, and is a step of that upgrade. Directories of a6acd1e have a generation, and are not affected.

**Tests.** `TestUpgradeWithOlderStoresHidesNoEvictedHolder`, with a mutation. Two simulator tests of an upgrade without an alarm now use a6acd1e's table in place of edc7aa7's, and `TestFormatVersion2KeepsItsPossibleHolders` requires that no key is resolved.

**Independent check,** by a model that did not write the fix, on real processes. Directories of all three releases gave 503 for 10 of 10 reads, also after a restart and a power loss, and the right answers once the holder had returned.

**What remains.** If a6acd1e has done the upgrade from the older stores, 10 of 10 reads get 404 under it, and still do after the next upgrade. Its table then has a history and a generation that match the store, so no evidence is left. `TestKnownBugEarlierUpgradeHasAcceptedOlderStores` writes such tables itself, and gets the 404.
