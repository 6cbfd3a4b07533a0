# A transient open error kept the last block of a pruned record

- **Found by** a model's reading of the reclaimer, and reproduced in a test of the store.
- **Symptom.** If the node lacked descriptors when it freed the end of a recovered segment, the last block stayed allocated until a restart, and was reported as freed. No record was lost or hidden.
- **Cause.** `findLostTail` took every error of its scan for restored data.
- **Fix.** After an error of the open, the block stays unreclaimed, and the reclaimer tries again.
- **Test.** `TestLastBlockIsFreedAfterATransientOpenError`.
- **Cost.** None.
