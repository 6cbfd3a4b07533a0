# A full member stayed joining after its leave was canceled

- **Found by** a tester, a model that did not write the code, on real processes at 2442449 (3 of 3 runs).
- **Symptom.** 2 full members of 8, each with 67% of its share, left together and canceled. They reported too small a capacity and stayed joining, which left 6 active members.
- **Cause.** [The exemption of a node with half of its share](returner-with-an-oversized-share.md) required a raised incarnation. A canceled leave and a step back keep the incarnation.
- **Fix.** Half of the share suffices, whatever has made the node join.
- **Test.** `TestFullMembersBecomeActiveAfterCanceledLeaves`, and a mutation. The tester's case passed one run on one ring and one on 32.
- **Cost.** That of [K32](k32-full-returner-stays-joining.md): the member refuses writes in its groups again.
