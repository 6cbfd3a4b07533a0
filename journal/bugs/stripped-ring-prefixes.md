# A member could publish its certificate without the ring prefixes

- **Found by** a tester, a model that did not write the code, by reading 42cce5c. A test confirmed it.
- **Cause.** The prefixes are signed separately, and only a node's own certificate was checked against the network's ring count. A dishonest member could so leave its rings and appear on the first one, at the position of its identity.
- **Fix.** A received record needs a certificate for the network's ring count, unless it is a revocation.
- **Test.** `TestRecordWithoutItsRingPrefixesIsRejected`. **Cost.** None.
