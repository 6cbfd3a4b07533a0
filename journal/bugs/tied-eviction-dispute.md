# A tied eviction dispute was never resolved

- **Found by** a tester, a model that did not write the code, at f30fe8d. All writes got 503 after the heal.
- **Cause.** A majority evicted k members, which revoked all but k - 1 of it. The evictions no longer verified, and each poll was a tie. Only a member with a lease superseded such an eviction, and the k could get none without the others.
- **Fix.** After a lease duration, a member without a lease treats the holders of an undecided eviction like its signers: if it reaches most of its panel, it assumes the eviction and raises its incarnation.
- **Test.** `TestTiedEvictionDisputeIsResolved`. Without the fix, 4 against 3, 5 against 4 and 6 against 5 fail.
- **Cost.** Such a member is suspect and catches up. One member of its panel could already cause that by claiming a signature.
