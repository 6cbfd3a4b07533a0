# K106: exemptions could hide a false alarm

- **Found by** a review of the source, by a model that did not write the code.
- **Symptom.** The simulator excused any loss alarm after 3 departures, or 1 with 4 restarts, anywhere in the network. The checker accepted any 503 for an unwritten key. Only 4 seeds in CI had over 200 members.
- **Fix, simulator.** The earlier conditions remain. In addition, every alarmed cell of every node needs 5 faulty holders, which the log and the failure name. Faulty means departed, restarted, evicted, or with a destroyed copy. A first start is no fault. No ceiling rose.
- **Fix, checker.** P2 now requires 404 for an unwritten key, unless faults of that key's holders [excuse](../../docs/promises.md) the failure. The report counts the judged reads.
- **Fix, CI.** It runs 36 seeds with 210 founders, in place of 4. The further 32 take 320 CPU seconds. More would fit, but only 200 such seeds were measured, and every change reshuffles them.
- **Tests.** `TestAlarmIsExcusedOnlyByFaultyHoldersOfItsCell` and `TestUnavailableUnwrittenKeyNeedsFaultyHolders`.

| Seeds, with the stricter exemption | Needed the authority | Failed |
| --- | --- | --- |
| 1,500 fresh ones from 400001 | 25 (1.7%) | 0 |
| 200 with 210 founders from 200001 | 2 (1%) | 0 |
| 200 aged ones from 300001 | 14 (7%), of which 8 also an accepted loss | 2 |

Neither failed seed had an alarm. In one, a lost member was never evicted after every member was replaced, which is a known issue. The other is [a new bug](full-members-with-large-tables.md).

The checker passed the scenarios `short`, `two-down`, `partitions`, `lose-founders` and `full-quota`. It judged 612 of their 1,754 reads of unwritten keys, and none in the last two, whose faults follow each other within 30 scaled minutes.

## The bug that this showed

One of 1,500 seeds had a lasting alarm with only 2 faulty holders. A displaced member still named 7 leavers of the previous round as former holders, although the group had resolved them. The possible holders are the union of all sources' lists, so one more loss made a faulty quorum, once lapsed leases and joins had left fewer than 3 complete members. No record is lost.

**Fix.** A checkpoint covers finished leaves as it covers evictions, and rule 2 does not count a covered leaver. Such seeds still count towards an exemption of their own, with a ceiling of 0.2%.

**Safety.** A checkpoint covers a leaver only if a complete comparison began after its exit. Either the node named it as a former holder, which only such a comparison ends, or it never saw that tenure leaving, and the tombstone makes every cell unresolved.
The asker stores the listed keys, so it has the leaver's records, and those of any predecessor for which the leaver stood.

**Rejected.** Covering accepted losses too: revocations are never retired, so a recovered network would list tens of thousands in each checkpoint.

**Cost.** A finished leave rewrites the checkpoints of the nearby cells, as an eviction does. No format changes: an earlier release ignores the further tenures.

**Tests.** `TestOneOutdatedListRevivesNoResolvedLeavers`, `TestUnseenLeaveIsCoveredOnlyAfterAComparison`, and two mutations.

## Not changed

The ceilings do not apply with `-sim.fault`. An aged seed accepts the loss in all keys, once every alarmed cell is excused. The simulator judges no read through a member that joined during the round.
