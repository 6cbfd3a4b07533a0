# `admit --position` put a small node on one ring too many

- **Found by** a tester, a model that did not write the code, at 42cce5c. A node that could afford one ring got two, fell under 75% of its share and never joined.
- **Cause.** The ring of the position was added after the affordable rings had been chosen.
- **Fix.** It replaces the last of those.
- **Test.** `TestFixedPositionAddsNoRing`.
- **Cost.** None. Certificates that were already issued keep their rings.
