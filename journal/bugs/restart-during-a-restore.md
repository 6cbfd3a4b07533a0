# A restart of all members during a restore raised `possible_loss` for an old eviction

- **Found by** a tester, a model that did not write the code, on real processes at 3c54913.
- **Symptom.** A network with deferred repair had evicted a destroyed member, and had converged. Then one member left, another was restored from before the eviction, and all restarted while that one was still fetching.
  A possible-loss alarm named the destroyed member until the run ended, 150 s later. The 2 runs with this order of events showed it, and neither had a wrong read.
  In the simulator, an unwritten key gave 503 until the member was revoked.
- **Cause.** The leave merged cells. Each member had a deferred part in the merged cell, where it still named the evicted one, and had completed the rest.
  A history counts only if it covers the compared keys, so none counted, and each member then adopted the evicted one for the whole cell.
- **Fix.** If evicted holders make a verdict incomplete, the node divides the cell where its own history ends, before it adopts any. Once it votes there and every asked member has answered, it also divides it where a source's history ends.
  Each part gets a comparison of its own. [The rules](../../docs/protocol.md#when-a-comparison-is-complete) are unchanged, and already applied to parts of cells.
- **Tests.** `TestRestoreAfterAnOldEvictionRaisesNoAlarm`, whose case with the restart failed before the fix and passes on 20 of 20 seeds, `TestSplitByHistoryKeepsEveryKey`, and two mutations. The run on real processes was not repeated.
  The first division sufficed on those seeds. The second is for rule 3's count of 3 histories, and only `TestHistoryOfASourceSplitsACellAfterTheCatchUp` needs it.
- **Cost.** While such a cell stays incomplete, each retry makes up to 32 divisions, and compares the parts one at a time.
