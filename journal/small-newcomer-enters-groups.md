# A newcomer that was far too small entered groups

- **Found by** a tester, a model that did not write the code, on real processes at 2442449 (4 of 4 runs).
- **Symptom.** In a network without a standard capacity, 3 newcomers with 12 MB for shares of 50 MB each took over 7 to 13% of the keys, stayed joining and refused writes there.
- **Cause.** A join copied pieces while it was measuring others. The check of its capacity then omitted the finished pieces, and was skipped after a first step.
- **Fix.** No piece starts before the check.
- **Test.** `TestSmallNewcomerCopiesNothingBeforeItsShareIsMeasured`, and a mutation. The tester's case passed in one run.
- **Cost.** Without a standard capacity, the copy waits for the slowest of the first measurements: up to the summary timeout of 20 s if the 3 members asked about a cell are all silent.
  An empty node whose capacity is only a little below its share no longer gets in by this race.
