# Partly open: K141, an undecided cell stopped retirement everywhere

- **Found by** a model that did not write the code, by reading. Seed 8100693 with `-sim.departures 2000` ended in such a cell at aa26e3ce.
- **Cause.** A registrar signed no snapshot while any range lacked checkpoints, and an undecided cell never gets one.
- **Fix.** It signs once the snapshot is overdue and 6 hourly checks have failed. The marker keeps the missing keys of that cell unavailable.
- **Cost.** While such a cell lasts, snapshots come a quarter as often. The cell then needs `network accept-loss` in place of a revocation.
- **Tests.** `TestUncoveredRangeOnlyDelaysRetirement`, and a mutation.

## The seed, which is open

4 of the group lose their disks. A newcomer takes the cell over without a checkpoint, and displaces one of the 3 members that have one.
A founder outside the group still names 92 evictions from just before the faults, and the incomplete members adopt those, so rule 2 fails. The 2 remaining checkpoints are one too few for a claim.

`TestKnownBugNewcomerDisplacesTheThirdCheckpoint` shows the loss of the third checkpoint, with a displaced suspect member as the fifth faulty holder. No fix was built.
A copy that waits for every member's checkpoints would stop joins beside a silent member, and believing a displaced member would weaken invariant 8.
