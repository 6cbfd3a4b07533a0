# The list of absent holders is saved

The second [promise check](promise-checks.md) found a wrong "not found" on e75ff54, which c0512f4 fixes.

The docs listed it as a case that no test had produced, and none of the random runs above did. A script does: the holders of a saved record stop,
newcomers join between them and its key, every running node restarts, and a client reads. The list of absent holders was in memory only,
so the new group voted the record absent and the client got "not found". No record was lost.

| Commit | Holders | Joins | Restart | Failed seeds |
| --- | --- | --- | --- | --- |
| e75ff54 | 5 stopped | 14 | Yes | **2 of 20** |
| The same | 3 stopped, 2 wiped | 14 | Yes | **12 of 20** |
| The same | Either | 14 | No | 0 of 40 |
| The same | Either | 4 | Yes | 0 of 40 |
| The same | 5 stopped | 8 | Yes | 0 of 20 |
| e75ff54, with a second script | 3 stopped, 2 wiped | 14 | Yes | **5 of 6** |
| c0512f4, with that script | The same | 14 | Yes | 0 of 25 |
| c0512f4 | The same | 3 waves of 7, each nearer to the key | Yes | 0 of 25 |
| c0512f4 | The same | 2 waves of 14, or 4 of 7 | No | 0 of 50 |

The waves tested a guess that the list is lost once the nodes that have it are displaced too. They did not confirm it.
`TestNewcomersDoNotHideAbsentHolders` now has the restart. Clean random runs say little about a case that needs many joins at one key.
