# A complete sample kept a comparison in a busy loop

- **Found by** seed 24000017 of the simulator's fault "recovery with declared losses", 1 of 700. Not shown on real processes.
- **How it showed.** A member returned after a recovery, and copied a cell before it had the authority's declared loss. The copy never blocked again, which the simulator reports as a livelock. A real node would use a core until the cell's group changed.
- **Cause.** The 4 sampled members were complete, so the rest of the group was not asked. The verdict stayed incomplete, because the node still waited for the unlisted members. So the comparison tried to ask the silent members, which the sample prevented again.
- **Fix.** The sample ends once a verdict is not complete. That only adds sources, and changes no rule.
- **Test.** `TestJoinerWithoutTheDeclaredLossFinishesItsComparisons` has the same livelock without the fix.
