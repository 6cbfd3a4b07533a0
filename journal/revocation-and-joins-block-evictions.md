# Open: revocations and joins just after failures block evictions

- **Found by** a tester, a model that did not write the code, at 5dd9ac7. 5 of 17 members fail, one is revoked and 8 newcomers join: the other 4 stay active. So do 2 failed members if 3 long-evicted ones are revoked. Without a revocation, newcomers wait for 5 silent members, and one more failure stops evictions and joins. 42cce5c recovers from each.
- **Cause.** A dead member never acknowledges a revocation, so `ExcludesLease` counts every newcomer as a hidden grant, even if the revoked member was evicted before. `MayActivate` allows 4 unaware members.
- **Fix.** None yet; the wrong 404s that these rules prevent are worse. Revoking the failed members is the remedy. Candidate: do not count a revocation of a member whose eviction the subject had seen.
- **Test.** None yet.
- **Cost.** Up to half of the writes fail until then.
