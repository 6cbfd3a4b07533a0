# A newcomer that was far too small entered groups

- **Found by** a tester, a model that did not write the code, on real processes at 2442449 (4 of 4 runs).
- **Symptom.** In a network without a standard capacity, 3 newcomers with 12 MB for shares of 50 MB each took over 7 to 13% of the keys, stayed joining and refused writes there.
- **Cause.** A join copied pieces while it was measuring others. The check of its capacity then omitted the finished pieces, and was skipped after a first step.
- **Fix.** No piece starts before the check.
- **Test.** `TestSmallNewcomerCopiesNothingBeforeItsShareIsMeasured`, and a mutation. The tester's case passed in one run.
- **Cost.** Without a standard capacity, the copy waits for the slowest of the first measurements: up to the summary timeout of 20 s if the 3 members asked about a cell are all silent.
  An empty node whose capacity is only a little below its share no longer gets in by this race.
  Nor does a full member that returns with an empty disk of the same size, which another tester showed in 2 of 2 runs. Its alarm asks for more capacity.

**After an outage.** Two more testers found at 0b208eb that a short restart of the members, or a failed link, let such newcomers become active with a fifth of their shares (8 of 8 runs).
A blocked newcomer measures again once per lease, and an unanswered measurement counted as zero. Now only a measurement with an answer for every piece ends the alarm: `TestUnansweredMeasurementAdmitsNoSmallNewcomer`, and a mutation.

**Sparse archives and unanswered first measurements.** The share was limited to the median piece times the number of pieces, so that one member's false sizes kept nobody out. That median is zero with under one record per piece. An unanswered piece also counted as zero.

Now each piece has the median size of 3 members, and the share is their sum. A measurement ends with 2 answers within a factor of 2, and waits at most 0.5 s after the first. Unanswered pieces count as average ones, and if they are the majority the node measures again.
That also replaces the rule of the previous paragraph. The tests are `TestUnansweredFirstMeasurementAdmitsNoSmallNewcomer` and `TestFewLargeRecordsAdmitNoSmallNewcomer`.

The first version measured for ever after all members had begun to leave and canceled, because the groups were empty. One of 300 seeds found that. A group of under 3 now counts as answered: `TestMembersJoinAgainAfterAllHaveBegunToLeave`.

**An early false size.** If the other two answers were over 0.5 s later, the first decided, so one member's false size gave the "too small" alarm, until a later measurement had none.
Without a standard capacity, a piece now needs 2 answers, and the 0.5 s start at the second. With one, the size only plans the steps, and nothing changes.
The cost is up to 20 s for a piece of which 2 of the 3 asked members are silent. `TestFalseSizesDelayNoJoin` has the honest answers up to 3 s late.
It also [stalled every join](joiners-cannot-measure-a-short-group.md) while only 3 members were active and 2 of them were lost.
