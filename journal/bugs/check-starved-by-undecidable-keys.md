# `check` called healthy records `unknown` beside undecidable keys

- **Found by** a tester, a model that did not write the code, at 42cce5c. With 3 of 12 nodes down, the manifest of an unfinished deposit had 18 of 21 healthy records `unknown`, also after the fix of K57.
- **Cause.** The gateway reads in ascending order, an undecidable key takes 5 s, and the command gave up when a repeated request brought no answer.
- **Fix.** It asks first, and alone, for the keys that the gateway has not reached, and counts a failed read of one as progress.
- **Test.** `TestUndecidableKeysStarveNoOther`.
- **Cost.** Such a check takes about 5 s for every 16 undecidable keys.
