# A revoked side never learned of its revocation

- **Found by** a tester, a model that did not write the code, at f30fe8d. It went on acknowledging writes after the heal. With 5 of 12 revoked and the other 7 replaced, 0 of its 29 records were readable on real processes; with the fix, 20 of 20.
- **Cause.** Only the revoked side dialed, and every peer that it knew had left. A revocation has no addresses.
- **Fix.** Each node saves the record that a revocation supersedes, and once per lease asks its panel for those that it lacks. The ring predecessor sends the revocation there once per lease. A revocation is accepted from any sender, because the revoked side may have evicted it.
- **What remains.** If the revoked nodes have also moved, or accept no connections, neither side can dial the other, unless one of them has [a member in `peers.bootstrap`](revoked-side-has-new-addresses.md). The same holds for members other than founders that were revoked under an earlier release.
- **Test.** `TestHandOverFollowsMembershipChanges`, with a full turnover.
- **Cost.** One record per revoked member in `membership/`, and one dial per lease to its last address, without end.
