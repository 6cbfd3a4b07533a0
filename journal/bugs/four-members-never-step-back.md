# With 4 members of a group catching up, none stepped back

- **Found by** a tester, a model that did not write the code, on real processes at f417b3b (4 of 5 runs). A regression of [7ef0b03](concurrent-steps-back.md).
- **Symptom.** 4 members of a group were restored from snapshots that lacked records in under half of their bytes. Uploads to that cell got 503 for the whole fetch, 173 to over 200 s, in place of 16 to 21 s.
- **Cause.** A step back counted as a gain only if it alone gave the cell 5 voters. With 3 voters each would reach 4, so all declined.
- **Fix.** If no cell loses a write quorum, it suffices that a cell without one gains a voter.
- **Test.** Three cases of `TestMayStepBack`, and a mutation. With the fix, uploads succeeded again after 18 and 24 s in 2 runs of the tester's script.
- **Cost.** A node may step back for a cell that still lacks a quorum afterwards.
