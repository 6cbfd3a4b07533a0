# K69: one lying successor caused a 404 for a saved record

- **Found by** simulator seed 97084295 at 1c66dc2, after which the check and the threat model were loosened. A tester, a model that did not write the code, listed it at 42cce5c.
- **Cause.** Rule 1 completed a cell on 3 complete sources. Two had missed the write, and the third had entered the group afterwards and lied.
- **Fix.** Rule 1 needs 5. The earlier objection, that this would end it for a group with 4 restarts, was wrong: without former holders, 3 complete sources leave at most 4 faulty members, and rule 2 applies.
  The simulator's check is as it was before it was loosened.
- **The same mistake in rule 2.** It dismisses a holder behind 3 continuous sources, and a lying newcomer could be the third. A higher count would raise false alarms, so reports now name the members that have entered
  the group since the source's last complete comparison, and those dismiss no holder that is not a source.
  The first version let them dismiss none at all. Seed 3000530 on 32 rings then kept a false alarm after 2 losses and 2 restarts, because a member displaced 4 s earlier counted as the fifth.
- **Tests.** `TestLyingSuccessorsHideNoRecord`, with one liar and with two, and `TestLyingNewcomerHidesNoRecord`.
- **Cost.** A cell with 5 faulty holders and only 3 or 4 complete sources gives "unavailable" for missing keys. Of 3,000 seeds, 72 needed a revocation with the rule and 64 without, which is within the noise.
  Reports have a further field (protocol 5), and each view change lists the entries into groups as well as the exits.
