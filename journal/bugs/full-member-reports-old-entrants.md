# A full member caused a false possible-loss alarm

- **Found by** a tester, a model that did not write the code, on real processes. It came with the fix of [K69](k69-lying-successor.md), after 42cce5c.
- **Symptom.** A group with a full member repaired 4 evictions, and later lost 3 members. Unwritten keys got 503, with a lasting `possible_loss`.
- **Cause.** A full member completes no comparison, so it reports every entrant and former holder since it filled up. Rule 1 discounted the entrants of any complete source.
  Three complete members sufficed while the full one was silent, and no longer did once it answered.
- **Fix.** Rule 1 holds if any 3 complete sources report none of each other, or 5 are complete. The earlier rule accepted each such set when the other sources were silent, so no further set of lies passes.
  A node also forgets an entrant that leaves the group, which bounds the list.
- **Tests.** `TestFullMemberRaisesNoAlarmForOldEvictions` (without the fix, the alarm stays in 9 of 10 seeds), `TestFurtherSourceKeepsACredibleQuorum`, `TestSourcesWithoutARecordAreNoCredibleQuorum`.
- **Cost.** A verdict examines at most 4 triples of sources.

## Open

With 2 full members, 3 lost ones and 2 entrants, the alarm stays: `TestKnownBugTwoFullMembersBesideThreeLosses`. A full member could forget its entrants after a comparison that lacked only space.
But it still lacks the records then. If the 2 entrants lie, the messages are the same and the only copies are on the evicted members, so that would be K69's wrong 404.
`TestLyingSuccessorsBesideFullMembersHideNoRecord` has that case.
