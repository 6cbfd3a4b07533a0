# `prune-log fetch` passed the lost log of a revoked node

- **Found by** a tester, a model that did not write the code, at 3940a40.
- **Symptom.** A revoked node had lost 15 logged deletions, and said so in its status. The fetch exited 0.
- **Cause.** The node refused to ask a revoked member for its listing, even itself, and the fetch ignored that 503.
- **Fix.** A node that has left or is revoked answers for itself. The fetch ignores only a 404, from a version without the listing.
- **Tests.** `TestRevokedNodeListsItsOwnLog`, `TestFetchOfOneNodeReportsLostLog`.
- **Cost.** A fetch from a revoked node that still runs 42cce5c copies its files, and exits 1.
