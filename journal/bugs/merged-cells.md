# A restarted successor did not vote in the keys that it already had

- **Found by** the model that fixed the [concurrent steps back](concurrent-steps-back.md), in the simulator.
- **Symptom.** After a restart of 8 members during a leave, 20 of 20 writes failed while the successors were copying.
- **Cause.** A departure merges cells, with 7 remaining members into one. The catch-up compared each as a whole, so every vote waited for the copy of the gained part.
- **Fix.** The keys that the node had completed are compared separately.
- **Test.** `TestRestartedSuccessorsVoteInTheirEarlierKeys`.
- **Cost.** One more comparison for each such part of a cell.
