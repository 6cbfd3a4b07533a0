# A fork's head replaced a head that the notary had accepted

- **Found by** a model that did not write the code, in 1 of 2 runs on real processes. A unit test repeats it.
- **Symptom.** A member reported its head, was restored from a snapshot, and pruned again within one checkpoint interval. Its forked log passed the audit.
- **Cause.** A notary kept one pending head for each member, and took an equal or greater count for a continuation. It also acknowledged a lower count without keeping it.
- **Fix.** The next checkpoint records every distinct head. Both verifiers, also those of aa26e3ce, already read several rows of one member.
- **Limit.** A member gets 8 rows in a checkpoint, those with the highest counts. Refusing further ones would let a collector block a member with replayed heads.
- **Cost.** 24 bytes for each further head within a quarter of a departure timeout. Only an audit or a stop causes one.
- **Tests.** `TestHeadOfAForkReplacesNoAcceptedHead`, with a mutation, and `TestReplayedHeadsDisplaceNoLaterOne`.
