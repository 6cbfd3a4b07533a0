# Outdated tables hide an evicted holder from an emptied group (open)

- **Found by** a model that did not write the code, on real processes. aa26e3ce has it too.
- **Symptom.** A holder joins, saves a record, and is evicted with its disk intact. Its group loses its disks, and every other member that answers has a table from before that join. The record gets 404 until the holder starts, against P3.
- **Cause.** A table that has missed under 3 activations is a source of tombstones, and the emptied members copy it. An evicted member's activation is never counted.
- **Test.** `TestKnownBugOutdatedTablesHideAnEvictedHolder` is expected to fail. It is the last row below.

| The 9 other founders of 16 | The same disks and messages without any holder | P2 there |
| --- | --- | --- |
| All are restored. | Every member loses power at the time of the backups, and the group is emptied. | Requires 404, so this is a limit. |
| 7 stopped before the join and keep their disks, and 2 are emptied. | A similar outage | The same |
| 8 are restored, and the intact one is silent until its eviction. | The first, with one member destroyed | Permits 503, so this is no limit. |

## The attempt

A member that had started with a lost table needed more for rule 3, until it had completed the cell: an answer of every present member, and no eviction since its start, both at any distance.

| Simulator runs | Today | Prototype |
| --- | --- | --- |
| The last row (3 seeds) | An absent vote | None |
| The same, and the group restarts after the eviction (3) | An absent vote | An absent vote after the restart |
| The same among 32, and the group starts after the eviction (3) | An absent vote | An absent vote |
| The same, with 3 of the group restored and 4 emptied (3) | An absent vote | An absent vote |
| No holder: a group is emptied, and the farthest of 24 members is destroyed, with or without an outage (2) | 404 | 503 after 30 minutes |
| Revocations after an alarm in 400 fresh seeds | 4 | 4 |
| The same in 100 seeds with 200 old departures | 1 | 1 |

It was not adopted. It ends one of 4 variants, and it stalls a run without any restore, for which P3 allows that only if the evicted member is near the group.
Each emptied cell would also wait for every member of the network. The seeds show no cost, but random faults rarely empty 5 members of one group.

## Left to try

- Saving the list would cover the restart, but not the other two variants: there the members that complete the cell have seen no loss of their own before the eviction.
- The outdated members could mark an eviction whose subject has answered nobody since a start of the whole network. Rule 3 would count a marked one at any distance, once 3 sources of the group have lost their tables.
  That needs a field in each report, and the wider exception in P3.
