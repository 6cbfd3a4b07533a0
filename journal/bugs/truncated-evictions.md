# A truncated list of evictions could hide a holder

- **Found by** reading.
- **Cause.** Every report, the asker's too, silently kept 256 nearby evictions. An average cell of the target network has that many after an estimated 10 months. Rule 3 overlooked the others, which allowed a wrong 404.
- **Fix.** The asker's list has no limit. A peer's list at the limit has the 255 lowest positions and a digest of the rest, which the asker restores from its own table. If the digest differs, rule 3 does not apply. Shorter lists are unchanged.
- **Rejected.** A mark alone would end rule 3 in every old cell. A new field would change the size of every report, so the digest is the last element of `Returned`.
- **Other bounded lists.** Truncated former holders or unfetchable keys already make the source suspect. Omitted checkpoints and partial history only withhold evidence.
- **Test.** `TestTruncatedEvictionsHideNoHolder`, on the rules alone. One of its two mutations restores the silent truncation.
- **Replaced.** A digest proves equality, not inclusion, so tables that differed in the omitted part stalled rule 3. A report now omits a list of over 256 and says so, which blocks rule 3. The asker then repeats that query alone, with room for 32,768.
  The tests are `TestOmittedEvictionsHideNoHolder`, with the same cases, and `TestLongListOfEvictionsIsRequestedApart`.
