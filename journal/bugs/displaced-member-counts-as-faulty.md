# A displaced member was the fifth faulty holder

- **Found by** simulator seed 600462 on 32 rings, in the campaign build.
- **Symptom.** A lasting `possible_loss`, and 503 for unwritten keys, although at most 4 members of the group were faulty.
- **Cause.** The members that stay in a group compared a cell only a lease duration after a join. Until then they named the displaced member as a former holder and the newcomer as an entrant,
  so a restart of the displaced member counted as a fifth fault.
- **Fix.** They compare about 1 s after the displacement. No voting rule changes: a hint could already start that comparison at any time.
- **Test.** `TestDisplacedMemberIsNoFifthFaultyHolder` fails in 10 of 10 seeds without the fix.
- **Cost.** The group compares after each step of a join, instead of once per lease. Five faults within those 1 to 2 s still raise the alarm, as [after an eviction](k74-undecided-cells.md).
- **Rejected.** Letting the newcomer dismiss the displaced member: [it may lie](k69-lying-successor.md).
