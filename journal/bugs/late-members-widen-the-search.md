# Late founders revived an old eviction

- **Found by** a model that did not write the code, in its test of the fix of [K109](k109-evicted-holder-behind-newcomers.md), which introduced it.
- **Symptom.** 24 founders and 24 newcomers had one repaired eviction. After a crash of all, 11 founders started only after their evictions. All 47 nodes then kept `possible_loss`, and 5% of the unwritten keys got 503.
- **Cause.** A checkpoint of activations was due only once fewer than 7 of the 14 nearby members bounded the search radius, so a cell could have no spare one. A return raises the incarnation, and that member then bounds nothing. The radius grew while the cell was incomplete and could save no checkpoint.
- **Fix.** A checkpoint is due for the activation of every nearby member but the original founders. It has those of 21 members, as before.
- **Safety.** Only the time at which a checkpoint is due changes. What it may cover, and how a comparison uses it, do not.
- **Rejected, by reading.** Letting an activation count after its member's return: while that member was evicted, one behind it can have entered the group, received a record and been evicted. A checkpoint from before that, as on a restored disk, would then allow a 404. A stored radius has the same fault.
- **Second fix.** With 21 activations, 15 returns were enough to pass them. If a third of the network is evicted at once, which is the most that can be, that hits 4 of 10,000 cells (calculated). A checkpoint now has 42 activations, so 36 must return: 3 of 10¹² cells.
  That is a bound, and no exclusion. Listing every eviction of the ring would exclude it, at about 400 kB per checkpoint. The header of a checkpoint grows by 0.9 kB. `TestReturnOfMostNearbyMembersRevivesNoEviction` fails without it.
- **Cost.** From 14 active members on, a join rewrites the checkpoints of the nearby cells, as an eviction does. No format changes.
  In the simulator, 10 joins beside one key caused 472 writes to the checkpoint files of 30 founders, in place of 48. An eviction caused 32, as before.
  Of 300 default seeds, 9 needed a revocation after an alarm, in place of 7, and 536 reads failed, in place of 500. The change alters what each seed does.
- **Tests.** `TestLateFoundersReviveNoDistantEviction` fails without the fix, and has a mutation. The tester's script now gives no alarm, and 404 for 1,000 of 1,000 unwritten keys.
