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

## Three joins do not always prevent it

`TestFirstRoundJoinsBesideAnEmptiedGroupHideNoRecord` got an absent vote on seed 1 under another schedule of background work. It has the faults of the last row, and 3 joins that should make the restored tables outdated.

- **Cause.** It is this bug. An activation is missed only before the table is current, and the script did not enforce that order. Both events wait for a timeout of the paused member.
  The 8 restored tables were current at 41.18 s, with no missed activation, and the first newcomer was active at 41.23 s. The emptied members copied them from 41.19 s on. No table was outdated, so `HasTableOfActivation` had no part.
- **It is no regression.** The unchanged script fails at 216cdb68 on seeds 111, 146 and 285 of 300. In each, the first source is a restored founder that has missed nothing.
- **Tests.** Each order now has a script that enforces it by dropping messages. No rule has changed.

| Order | Test | Today | 216cdb68 |
| --- | --- | --- | --- |
| The tables are current first: the newcomers' heartbeats are dropped. | `TestKnownBugLateJoinsLeaveOutdatedTablesAsSources` | An absent vote on 32 of 32 seeds | 32 of 32 |
| The activations come first: the restored founders' exchanges are dropped. | `TestFirstRoundJoinsBesideAnEmptiedGroupHideNoRecord` | 0 of 300, and 0 of 32 under the other schedule | 0 of 4 |

**Rejected, by reading.** Counting an unknown joiner as a missed activation would end those seeds, but not the same run with later joins, or with none.
A rule that ends those must also answer 503 after a power loss of all, with an emptied group and one distant member destroyed, because the disks and messages are the same. P3 has no such exception.

## Left to try

- Saving the list would cover the restart, but not the other two variants: there the members that complete the cell have seen no loss of their own before the eviction.
- The outdated members could mark an eviction whose subject has answered nobody since a start of the whole network. Rule 3 would count a marked one at any distance, once 3 sources of the group have lost their tables.
  That needs a field in each report, and the wider exception in P3.
