# An accepted loss waived later evictions

- **Found by** a model that did not write the code, in its test of the fix of [K109](k109-evicted-holder-behind-newcomers.md).
- **Symptom.** After `network accept-loss`, a member joined, got a record and was evicted. 14 joins and the loss of the new group's disks then gave 404 without an alarm, although that member's disk had the record.
- **Cause.** Until the next snapshot, an accepted range ignored every eviction beyond the nearby members. Its search for holders also ended at 64 members, even if all of those had joined later.
- **Fix.** An accepted loss names the marker that the latest snapshot retires, so it was signed after that snapshot. It now waives only the evictions that this snapshot omits, and only active members that this snapshot lists count towards the 64.
  Once the marker is accepted, it no longer stands for over 64 distant evictions, because the same command would not end that alarm. The alarm names 64 at a time.
- **Safety.** The radius is at least the former one, and the waived evictions are a subset of the former ones, so no comparison becomes complete that was not. Nobody confirms an omitted tenure, so a waived member has no record from after the snapshot.
- **Rejected, by reading.** A list of tenures in the statement changes its format, and is as long as the ring's evictions. Without any limit, a large network always has a new eviction on the ring, and the stall would never end.
- **Limit.** A holder behind 64 active members of the snapshot is still not asked.
- **Cost.** A distant eviction between the latest snapshot and the accepted loss needs `revoke --accept-loss`, or another snapshot and acceptance. No format changes.
- **Tests.** `TestAcceptedLossWaivesNoLaterEviction` fails without the fix. `TestAcceptedLossWaivesAnEarlierDistantEviction`, `TestLimitSearchRadius`, `TestAcceptedMarkerStandsForNoLaterEviction`, and four mutations. The tester's script gave 404, and now gives 503 and 7 alarms.
