# Full newcomers forgot the holders that they had displaced

- **Found by** a tester, a model that did not write the code, on real processes. It came with the fix of K32, after 42cce5c.
- **Symptom.** Newcomers with room for 90% of their share displaced 5 holders, and later ones displaced them. With the other 2 holders evicted, 39 of 39 reads of saved records got 404, although the 5 were running.
- **Cause.** The names were lost in two places.
  A node adopted the former holders of its sources only after an incomplete verdict, and not after a complete one whose records did not fit.
  And a displaced member dropped its unresolved former holders, or its mark for having had over 256, and still reported an intact disk. Rule 2 then took it for a holder.
- **Fix.** A member that has left a group without completing the cell since its entry is unverified there once it drops a former holder: it counts as faulty wherever it is named. So is one with the mark.
  That makes rule 2 safe whether or not the names reach a successor. A full node that is not complete also adopts the present and evicted former holders, so rule 3 waits for those beyond the nearby members.
- **Neither half suffices.** Without adoption, rule 3 completes a cell whose holders are all behind the 14 nearest members. Without the first half, a successor can miss the list, because a comparison ends as soon as a rule holds.
- **Tests.** `TestFullNewcomersPassFormerHoldersOn`, `TestDisplacedFullNewcomerIsUnverified`, `TestRandomHistoriesWithFullNewcomers`, `TestExpiryOfUnresolvedHolders`, four mutations.
- **Cost.** Such a member counts as faulty even if its successors have its list. With 5 faulty holders and fewer than 3 complete members only rule 3 applies, so one eviction raises `possible_loss`
  until that member returns or is revoked: `TestKnownBugDisplacedFullNewcomersBesideEvictions`.
- **Rejected, by reading.** A displaced member that keeps its list would name evictions that the group has long resolved, and so block rule 3 as a nearby source.
