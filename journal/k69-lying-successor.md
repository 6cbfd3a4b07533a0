# K69: one lying successor caused a 404 for a saved record

- **Found by** simulator seed 97084295 at 1c66dc2, after which the check and the threat model were loosened. A tester, a model that did not write the code, listed it at 42cce5c.
- **Cause.** Rule 1 completed a cell on 3 complete sources. Two had missed the write, and the third had entered the group afterwards and lied.
- **Fix.** Each report names the entrants: the members that have entered the group since the source's last complete comparison. Rule 1 does not count up to 2 of those. Rule 2 had the same mistake with a lying newcomer,
  so an entrant no longer dismisses a holder that is not a source. The simulator's check is as it was before it was loosened.
- **Failed attempts.** Requiring 5 complete sources passed 6,000 seeds, but a tester found that an emptied disk, which names every old eviction, and 2 failed members then left cells incomplete for good.
  Letting entrants dismiss no holder at all kept a false alarm in seed 3000530 on 32 rings: a member displaced 4 s before 2 losses and 2 restarts counted as the fifth.
- **What remains.** A lying newcomer can still hide a record if one of its 5 holders has also lost it, and the other 4 are unreachable. So can a liar that gave one of the 5 receipts.
- **Tests.** `TestLyingSuccessorsHideNoRecord`, with one liar and with two, `TestLyingNewcomerHidesNoRecord`, `TestEntrantDismissesOnlyASource`, `TestOldEvictionsDoNotBlockEmptyDisks`. `TestLyingNewcomerAndAnEmptiedHolderHideNoRecord` is expected to fail.
- **Cost.** Reports have a further field (protocol 5), and each view change lists the entries into groups as well as the exits. With 5 faulty holders, a recent entrant may not be the third complete source.
