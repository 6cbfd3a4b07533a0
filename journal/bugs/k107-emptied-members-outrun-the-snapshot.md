# K107: emptied members completed a cell before they had the snapshot

- **Found by** a model that did not write the code, at aa26e3ce.
- **Symptom.** 16 of 20 members lost their disks while the other 4 had full uplinks. A record on a retired member's disk got a lasting 404, in 3 of 3 runs.
- **Cause.** A lease came before the statements, so no source named the marker, and rule 3 held. Tombstones and distant members can be late in the same way, also on a restored disk: the simulator showed the 404 for an evicted holder too.
- **Fix.** A lost table is recovered only with the statements of its source, which travel in the control class. At the start of each lease a node copies the members, tombstones and statements of every panel member that has answered with another digest.
  Until then it reports its nearby evictions as omitted, which keeps rule 3 from every comparison that has it as a source, also on a node of aa26e3ce.
- **Rejected, by reading.** The marker in a heartbeat reply: one liar could plant a floor that nothing supersedes. Asking the panel in each comparison: 16 more members would have to answer at once.
- **Limits.** A node gives up on a panel member that supplies nothing for a departure timeout, because a liar would otherwise block it for good. An old eviction whose votes no longer verify still needs 3 members of the panel. Both gave a 404, and are [fixed](tombstones-given-up.md).
- **Cost.** No message if the digests agree, and otherwise one exchange for each distinct digest. After SIGKILL of all 38 processes of a network that had grown from 8 and evicted 2, 100 unwritten keys all got 404 after 5.3 to 5.6 s, against 6.5 to 6.7 s before (3 runs each, mostly the start itself). [K109](k109-evicted-holder-behind-newcomers.md) has the simulator's counts.
- **Tests.** `TestEmptiedMembersWaitForDepartures`, and two mutations. Its first version passed without the fix, because an intact member was nearby. The tester's script now gives 503 and `possible_loss`.
