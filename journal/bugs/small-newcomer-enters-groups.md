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

**Open.** Neither of these had an attempt, because each fix would affect the joins of nodes that fit.

- The first measurement after a start still counts unanswered pieces as zero: `TestKnownBugUnansweredFirstMeasurementAdmitsASmallNewcomer`. Repeating it would make every join wait for any silent group.
- With under about one record per piece, the median that limits false sizes is zero (2 of 2 runs of a tester): `TestKnownBugEmptyMedianPieceAdmitsASmallNewcomer`. Without that limit, one member could keep newcomers out.
