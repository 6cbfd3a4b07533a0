# K109: 404 for a record on an evicted disk behind 14 members

- **Found by** a model that did not write the code, at aa26e3ce. P3 was worded to excuse it.
- **Symptom.** One eviction, 14 joins and the loss of the new group's disks gave 404 without an alarm. With 13 joins it was 503.
- **Cause.** Rule 3 looked for evictions within 14 active members, and for [present holders](emptied-group-forgets-distant-holders.md) within 64. Neither number is evidence.
- **Fix.** Both searches end at the search radius: the 7th active member that is an original founder, or whose activation a checkpoint covers. A member behind those 7 was in the group only before one of them became active, and the checkpoint lists the records from then.
  An activation is a digest of position, incarnation and state sequence in the form of a tenure, so no format changes, and older nodes ignore it. A checkpoint is due whenever the radius exceeds 14, and not only after an eviction: a distant member can be lost in the very outage that needs it.
- **Rejected, by reading.** Listing every eviction in each checkpoint: 24,000 a day at the target size, and one since the last checkpoint would stall every cell. A radius of 64 for both: the same bug with more joins.
- **Limits.** After a recovery no checkpoint has the new activations, and a search of the whole ring would never end in a large network, so it stops at 64 founders of the generation, which is [an open bug](recovery-search-radius.md). An accepted loss of the range waives the evictions beyond the nearby members.
  Later changes: [the waiver](accepted-loss-waives-later-evictions.md), and [when a checkpoint is due](late-members-widen-the-search.md).
- **Cost.** A checkpoint has about 22 more tenures. A network that has outgrown its founders writes checkpoints before its first departure. A group that loses its checkpoints now waits for the evictions of the whole radius. Checkpoints of aa26e3ce have no activations, so a crash of a whole group before its first new ones is such a case.
  With checkpoints, rule 3 needs the 14 nearby members in place of 64.

Seeds from 1 on, in the campaign build, before and after K107 to K109, K138, K139 and K143. Each change alters what a seed does, so the differences are within the noise.

| Seeds | Need the authority | Failed reads, of those and the successful ones |
| --- | --- | --- |
| 600 default | 13, then 8 | 958 of 32,637, then 909 of 32,461 |
| 100 with `-sim.departures 2000` | 4, then 0 | 328 of 5,589, then 121 of 5,077 |
| 10 with `-sim.founders 210` | 0, then 0 | 156 of 930, then 84 of 976 |

- **Tests.** `TestEvictedHolderCountsAtAnyDistance`, `TestPowerLossNeedsNoDistantMember`, `TestComputeSearchRadius`, `TestActivationNeedsEveryFormerHolder`, and six mutations. The tester's script now gives 503 and 7 alarms.
  `TestRestoredGroupLearnsOfDistantHolders` required a group to forget its evicted holders. It now requires 503, also behind 64 members, which was a known bug.
