# K157: a retired eviction failed every later `fetch --all`

- **Found by** a model that did not write the code, on real processes.
- **Symptom.** "The node has left, and no member keeps the log", on every rerun, for a member that had crashed.
- **Cause.** A node that the gateway no longer listed counted as a leaver, unless an earlier fetch had seen its eviction.
- **Fix.** Before it reports that, the fetch looks the node up in the directory's network logs. If one has its departure, and no notary last had it leaving, it was evicted.
- **Rejected.** A notice for every unlisted node would hide the loss of a leaver's log.
- **Cost.** A fetch with such a node reads the directory's network logs once more, without signature checks.
- **Test.** `TestRetiredEvictionIsNoLostLeave`.

## A bug of this fix: a short leave counted as an eviction

- **Found by** a model that did not write the fix, on real processes.
- **Symptom.** `fetch --all` exited 0 for a retired leaver whose kept copies were lost, with 188 deletions.
- **Cause.** Notaries read their tables every 150 s, so a shorter leave had no leaving entry. Nor had one while they were down.
- **Fix.** A notary writes a leaving entry before the absent one of a member that has left. The fetch needs a log with the departure itself.
- **Rejected.** To keep the error whenever a head is missing would accuse every evicted member that pruned after the last audit.
- **Cost.** One more entry per short leave: 38 bytes, and 4 per ring if there are several.
- **Tests.** `TestEveryLeaveHasALeavingEntry`, `TestDepartureThatNoNotaryHasRecordedIsNoEviction`.

## The cause of a departure was still inferred

- **Found by** the same model, and by reading.
- **Symptoms.** A short leave under notaries of aa26e3ce still passed for an eviction. An eviction during a leave, or between two logs of every notary, failed every later fetch.
- **Cause.** The fetch inferred an eviction from the lack of a leaving entry.
- **Fix.** A notary states each eviction, as a repeated absent entry, and starts each log with the departures in its table. The fetch requires that the member's last observation, by date and over all notaries, is an eviction. Otherwise it fails, and says that it cannot tell.
- **Rejected.** A fifth state needs format 2, which the verifiers of aa26e3ce refuse. No earlier notary repeats an absent entry, and both earlier verifiers ignore it. One verdict for each notary lets a departed notary's old entry outweigh later ones.
- **Cost.** An eviction that only notaries of aa26e3ce saw, and that is retired before the next fetch, fails the fetch as it does with aa26e3ce. Each log has 2 entries for each tombstone: 1.7 MB for 5,000 on 32 rings, by arithmetic. `network recover` now also compares those members with the ledger.
- **Tests.** The cases "departure without a cause" and "eviction during a leave" of `TestRetiredEvictionIsNoLostLeave`, `TestEachDepartureIsRecordedOnceWithItsCause`, `TestLastObservationOfAnyNotaryDecidesTheCauseOfADeparture`.

## The same mistake in the markers

- **Found by** reading. A node that the last fetch saw evicted, or fetched whole, returned and left again. Once it was retired, its old marker hid the loss of its kept copies.
- **Fix.** The marker is dropped if the newly fetched network logs have the node joining or active after its last earlier entry. That compares no date with the auditor's clock.
- **Limits.** A fetch that is interrupted between the network logs and the markers misses the return, and a kept copy of the earlier leave passes for the last. `verify` still counts the lost deletions. To require a higher incarnation would accuse a leaver whose notaries were down during the earlier fetch.
- **Cost.** Every fetch with a retired node reads the network logs.
- **Test.** `TestReturnOfARetiredNodeOutdatesItsMarker`.

## A bug of that fix: a returning notary recorded a leave as an eviction

- **Found by** a model that did not write the fix, on real processes with 30 ms added to each fsync.
- **Symptom.** A notary was down while a member left, lost its kept copies and was retired. After its return, the fetch and both verifiers exited 0.
- **Cause.** A returner replaces each retired member of its old table by a placeholder eviction, and removes that only after any running save. The notary got its lease meanwhile, and signed the placeholder with the latest date. The gateway's member list and the audit's comparison of tables could show it too.
- **Fix.** `ListMembers`, which all three read, omits the tombstones that the snapshot retires.
- **Cost.** One lookup in the snapshot for each tombstone of a listing.
- **Test.** `TestPlaceholderOfARemovalIsNotListed`.

## Another: a returning notary's stale entry passed for a return

- **Found by** the same model, on real processes.
- **Symptom.** Every later fetch reported a discarded log for an evicted member, although two notaries had recorded the eviction.
- **Cause.** The third got its lease before the tombstone, and started its log with the member active. A snapshot removed the tombstone before its next checkpoint, so that entry stayed the last observation.
- **Fix.** A notary starts a log only once it has its panel's tables, or has held its lease for *T*/4, because one panel member can withhold its table.
- **Rejected.** To record tombstones between checkpoints leaves the stale entry, which is still the last if the notary stops, or gets the snapshot first.
- **Cost.** The first log of a lease starts later by one exchange of tables, and by at most *T*/2.
- **Limit.** A notary that got no table for *T*/4 still signed its old one. See the next section.
- **Test.** `TestReturningNotaryLogsNoEvictedMemberAsActive`.
- **A changed test.** The later first log made seed 1 of `TestHalfOfANetworkKeepsVoting` draw another half, in which 39 of 50 members vote, with and without the fix. The default run now names the half that it drew before, with the same limit. Of seeds 2 to 12 of the partition, none fails with the fix. The failing half is [an open bug](half-has-too-few-voters.md).

## The timeout still let a notary sign an old table

- **Found by** the author of that fix, in the simulator. A second path was found by reading, and shown there too.
- **Causes.** The timeout did not ask whether any table had arrived. And a table that is current can still have a retired member as active, until a poll confirms its removal.
- **Fix.** After *T*/4 a notary needs the tables of over half of the panel members that answered its first heartbeats, so one member still cannot silence it. Until then it starts no log, and from *T*/2 on it warns with `notary_stopped`. It also logs no present record that its snapshot retires.
- **Rejected.** To mark such a log, or to ignore first entries in the fetch, leaves the old table to the verifiers, which take the present members and the groups from it.
- **Cost.** A notary without those tables attests nothing. If only 1 or 2 panel members answered, it needs all of theirs, or their eviction.
- **Limit.** An eviction that none of those members has yet received still precedes the notary's active entry. The notary then records it like any later one, unless it stops first.
- **Tests.** The cases "no tables" and "retirement during the outage" of `TestReturningNotaryLogsNoEvictedMemberAsActive`, which both failed before, and `TestOneMemberCannotSilenceANotary`.

## A member that was lost in a recovery counted as a leaver

- **Found by** a model that did not write the code, on real processes.
- **Symptom.** After the documented recovery with one silent member, every fetch into an earlier directory reported that member's log as discarded.
- **Cause.** The new generation has no record of it, so no notary logs an eviction. One that kept running logged a departure without a cause.
- **Fix.** The fetch gives only a notice if the node's marker is of an earlier generation, and its last entry in any log has it joining or active. A notary starts a new log at a recovery.
- **Rejected.** To log the dropped members as evicted lets a notary with an old table outrank another's record of a leave.
- **Limits.** A leave that no given log has recorded, whose kept copies are lost too, now also gets that notice; `verify` still counts its recorded deletions as lost. A member that was leaving when it fell silent, or that a running notary of aa26e3ce saw dropped, still fails the fetch, which says that it cannot tell.
- **Tests.** `TestMemberLostInARecoveryIsNoLostLeave` and `TestNotaryLogsNoDepartureOfAMemberLostInARecovery`, which both failed before.
- **The first limit is an open bug.** Another such model showed it on real processes, in 2 of 2 runs: a member left while all notaries were down, its kept copies were removed, and the network was recovered. The fetch and both strict verifiers exited 0 with about 110 deletions missing. At 702b80dc the fetch exits 1.
  No fix was tried, because the fetch has the same inputs as for a silent member: an old marker, a last active entry, and no record or copy. It must fail for both or for neither. The fix stays, since any recovery with a silent member failed every later fetch into an earlier directory, and a dishonest member hides as much by staying away.
  The notice now names this cause. `TestKnownBugRecoveryHidesAnUnrecordedLeave` shows the bug.
