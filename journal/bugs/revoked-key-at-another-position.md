# A revoked key voted under its first certificate

- **Found by** a tester, a model that did not write the code, at 42cce5c. An authority restored from a backup could not find an evicted member through a newcomer's gateway, issued a second position to its key, and revoked only that one.
- **Cause.** Newcomers had no tombstones, which [has been fixed](k5-old-table-revives-members.md). And a revocation bound one position, not the key.
- **Fix.** Once any position of a key is revoked, the key is no sender and gets no grant, its replies to heartbeats count as silence, and after its eviction it cannot return. The node hands its records over, as a revoked one does.
- **Rejected.** Refusing every record of that key: a newcomer's groups would differ from the others' until the eviction, and for good in a network that cannot evict.
- **Test.** `TestRevocationExcludesEveryPositionOfAKey`.
- **Cost.** Revoking one of a key's two positions no longer frees the other. A modified node can still answer for its other position until that is evicted or revoked too.
