# Restored members kept stepping back after the quorum was restored

- **Found by** a tester, a model that did not write the code, on real processes at 9a345e2.
- **Symptom.** 4 of 12 members were restored from snapshots that lacked one cell. 2 steps back restored its quorum, and in 2 of 4 runs more followed. After a restart of all nodes, about 40% of the uploads to undamaged cells then got 503.
- **Cause.** Each step back adds keys to the other restored members, until they lack most of their bytes. That alone allowed a step back, even if it gave an undamaged cell a third successor. Successors [do not vote after a restart](concurrent-steps-back.md) until they have their copies.
- **Fix.** A step back that only gains bytes must leave 5 voters with history in each cell in which the node votes. The rules for a cell without a quorum are unchanged.
- **Tests.** `TestStepsBackEndOnceTheQuorumIsRestored` and six cases of `TestMayStepBack`. In one run of the tester's script, 2 members stepped back, and 360 of 360 uploads to other cells succeeded.
- **Cost.** The damaged cell can stay at 5 voters during the copy. If one of them fails, its writes wait for the next poll, which is due within half a departure timeout of fetching.
- **Not covered.** Members whose polls overlap each see the missing quorum, and may all step back. Uploads to the damaged cell itself still fail after the restart.
